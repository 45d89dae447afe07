from typing import get_args

import msgspec
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from hitless_cloud.compat.codec import UnreadableFormatError
from hitless_cloud.releases.build import list_release_numbers
from hitless_cloud.services import messages
from tests.support.control_plane import import_release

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
EVENTS = st.builds(messages.GuestEvent, st.text(), st.sampled_from(get_args(messages.EventKind)))
UNLISTED_GUESTS = st.builds(messages.UnlistedGuest, st.text(), st.none() | GUESTS)
USAGES = st.builds(messages.VolumeUsage, NUMBERS, build_tuples(st.text()))
COPIES = st.builds(messages.UnlistedCopy, st.text(), st.text())


@settings(derandomize=True, deadline=None)
@given(
    st.builds(messages.WatchHost, st.integers(-1, 5))
    | st.builds(messages.HostState, NUMBERS, build_tuples(GUESTS), build_tuples(VOLUMES))
    | st.builds(messages.PortState, NUMBERS, build_tuples(PORTS), build_tuples(GATEWAYS))
    | st.builds(messages.RouteState, NUMBERS, build_tuples(ROUTES), st.booleans())
    | st.builds(messages.ReportPorts, st.dictionaries(st.text(), NUMBERS))
    | st.builds(messages.ReportGuests, events=build_tuples(EVENTS))
    | st.builds(messages.ReportGuests, unlisted_guests=build_tuples(UNLISTED_GUESTS))
    | st.builds(messages.ReportGuests, volume_usage=USAGES)
    | st.builds(messages.ReportGuests, unlisted_copy=COPIES)
)
def test_every_version_preserves_a_message(message):
    for release in list_release_numbers():
        codec = import_release(release, "messages").CODEC
        for version in codec.formats_by_version:
            assert codec.decode(codec.encode(message, version), type(message), version) == message


USAGE = messages.VolumeUsage(7, ("volume",))


@pytest.mark.parametrize(
    ("fields", "expected"),
    [
        ({"events": [("g", "start_failed")]}, ("departed", "start-failed", "")),
        ({"events": [("g", "not_started")]}, ("departed", "not-started", "")),
        ({"events": [("g", "absent")]}, ("exited", "absent", "")),
        ({"events": [("g", "ended")]}, ("exited", "ended", "")),
        ({"unlisted_guests": [messages.UnlistedGuest("g", None)]}, ("running", "unlisted", "")),
        ({"unlisted_copy": messages.UnlistedCopy("g", "m")}, ("incoming", "unlisted-copy", "m")),
        (
            {"volume_usage": USAGE},
            ("departed", "volume-usage", '{"revision":7,"volume_ids":["volume"]}'),
        ),
    ],
)
def test_version_4_has_the_reserved_migration_ids_of_its_released_code(fields, expected):
    events = tuple(messages.GuestEvent(*item) for item in fields.get("events", ()))
    report = messages.ReportGuests(**fields | {"events": events})

    [guest] = msgspec.msgpack.decode(import_release(5, "messages").CODEC.encode(report, 4))[
        "guests"
    ]

    migration = guest["migration"]
    assert (guest["state"], migration["migration_id"], migration["detail"]) == expected


def test_only_version_5_carries_two_kinds_of_report_in_one_request():
    codec = import_release(5, "messages").CODEC
    report = messages.ReportGuests(erased_volume_ids=("volume",), volume_usage=USAGE)

    assert codec.decode(codec.encode(report, 5), messages.ReportGuests, 5) == report
    with pytest.raises(ValueError, match="in one request"):
        codec.encode(report, 4)
