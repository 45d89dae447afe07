"""A released format never changes: a change needs a new version, with converters.

After adding a version, record it with `python -m tests.control.test_formats`.
"""

import hashlib
import json
from pathlib import Path

import msgspec
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from hitless.cloud import messages
from hitless.cloud.hypervisor.messages import HYPERVISOR_REQUESTS
from hitless.cloud.network.messages import NETWORK_REQUESTS
from hitless.cloud.storage.messages import STORAGE_REQUESTS
from hitless.compat import membership
from hitless.compat.codec import UnreadableFormatError
from hitless.releases.build import list_release_numbers
from hitless.rpc.peer import Frame
from tests.support.control_plane import import_release

FINGERPRINTS_PATH = Path(__file__).with_name("format_fingerprints.json")
REQUEST_TYPES = (
    *messages.CONDUCTOR_REQUESTS,
    *HYPERVISOR_REQUESTS,
    *NETWORK_REQUESTS,
    *STORAGE_REQUESTS,
)
MESSAGE_TYPES = {*REQUEST_TYPES, *(request.reply_type for request in REQUEST_TYPES)}
UNVERSIONED_TYPES = (
    Frame,
    membership.Registration,
    membership.Heartbeat,
    membership.HeartbeatReply,
    membership.Retirement,
)

VOLUME = messages.VolumeSpec("volume", 2, "10.0.0.1:10809", "volume")
GUEST = messages.GuestSpec("guest", 8, "10.64.0.2", VOLUME, "", "running")
PORT = messages.Port("guest", "10.64.0.2", (messages.SecurityRule("icmp", 0, 0, "0.0.0.0/0"),), 1)
CHANGED_MESSAGES = {
    2: [
        messages.ReportPorts({"guest": 1}),
        messages.RouteState(1, ()),
        messages.PortState(1, (PORT,), ()),
    ],
    3: [messages.WatchHost(-1), messages.HostState(1, ()), messages.HostState(1, (GUEST,))],
}


def remove_descriptions(schema):
    if isinstance(schema, dict):
        return {
            key: remove_descriptions(item) for key, item in schema.items() if key != "description"
        }
    return schema


def hash_document(document):
    return hashlib.sha256(json.dumps(document, sort_keys=True).encode()).hexdigest()[:16]


def hash_type(wire_type):
    return hash_document(remove_descriptions(msgspec.json.schema(wire_type)))


def compute_fingerprints():
    fingerprints = {f"0 {item.__name__}": hash_type(item) for item in UNVERSIONED_TYPES}
    for version in list_release_numbers():
        formats = import_release(version, "messages").FORMATS
        for item in MESSAGE_TYPES:
            wire_type = formats[item].wire_type if item in formats else item
            fingerprints[f"{version} {item.__name__}"] = hash_type(wire_type)
        [state_format] = import_release(version, "attachments").FORMATS.values()
        fingerprints[f"{version} attachments file"] = hash_type(state_format.wire_type)
        row_format = msgspec.to_builtins(import_release(version, "rows").ROW_FORMAT)
        fingerprints[f"{version} servers row"] = hash_document(row_format)
    return fingerprints


def test_no_format_changes_without_a_new_version():
    assert compute_fingerprints() == json.loads(FINGERPRINTS_PATH.read_text()), __doc__


@pytest.mark.parametrize("release", [2, 3])
def test_changed_messages_are_unreadable_in_the_other_version(release):
    codec = import_release(release, "messages").CODEC
    assert sorted(codec.formats_by_version) == [release - 1, release]
    for message in CHANGED_MESSAGES[release]:
        for written, read in ((release, release - 1), (release - 1, release)):
            with pytest.raises(UnreadableFormatError):
                codec.decode(codec.encode(message, written), type(message), read)


ADDRESSES = st.ip_addresses(network="10.0.0.0/8").map(str)
NUMBERS = st.integers(0, 65535)


def build_tuples(strategy):
    return st.lists(strategy, max_size=3).map(tuple)


VOLUMES = st.builds(
    messages.VolumeSpec, st.text(), NUMBERS, ADDRESSES.map("{}:10809".format), st.text()
)
MIGRATIONS = st.builds(
    messages.MigrationSpec,
    st.text(),
    st.just("copying"),
    st.text(),
    st.text(),
    st.text(),
    st.floats(0, 1e6),
)
GUESTS = st.builds(
    messages.GuestSpec,
    *(st.text(), NUMBERS, ADDRESSES, VOLUMES, st.text()),
    st.sampled_from(["starting", "running", "deleted"]),
    st.none() | MIGRATIONS,
)
RULES = st.builds(
    messages.SecurityRule, st.sampled_from(["tcp", "icmp"]), NUMBERS, NUMBERS, st.text()
)
PORTS = st.builds(
    messages.Port, st.text(), ADDRESSES, build_tuples(RULES), NUMBERS, st.booleans(), st.booleans()
)
ROUTES = st.builds(messages.Route, ADDRESSES, ADDRESSES, ADDRESSES | st.just(""))
GATEWAYS = st.builds(messages.Gateway, st.text(), ADDRESSES, ADDRESSES)


@settings(derandomize=True, deadline=None)
@given(
    st.builds(messages.WatchHost, st.integers(-1, 5))
    | st.builds(messages.HostState, NUMBERS, build_tuples(GUESTS), build_tuples(VOLUMES))
    | st.builds(messages.PortState, NUMBERS, build_tuples(PORTS), build_tuples(GATEWAYS))
    | st.builds(messages.RouteState, NUMBERS, build_tuples(ROUTES), st.booleans())
    | st.builds(messages.ReportPorts, st.dictionaries(st.text(), NUMBERS))
)
def test_every_version_preserves_a_message(message):
    for release in list_release_numbers():
        codec = import_release(release, "messages").CODEC
        for version in codec.formats_by_version:
            assert codec.decode(codec.encode(message, version), type(message), version) == message


if __name__ == "__main__":
    FINGERPRINTS_PATH.write_text(
        json.dumps(compute_fingerprints(), indent=2, sort_keys=True) + "\n"
    )
