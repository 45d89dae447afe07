"""A released format never changes: a change needs a new version, with converters.

After adding a version, record it with `python -m tests.formats.test_fingerprints`.
"""

import hashlib
import json
from pathlib import Path

import msgspec

from hitless.drivers.static.guests.state import GuestExtension, GuestState
from hitless.node import state as node_state
from hitless.node.commands import CommandRecord
from hitless.node.supervision.process import ProcessRecord
from hitless.node.supervision.systemd import EnvironmentHeader
from hitless.orchestrator.model import records
from hitless.orchestrator.model.formats import JOURNAL_FORMAT_VERSION
from hitless.protocol import bundle, guest, node_api, node_messages, supervision
from hitless.protocol.headers import ExtendedHeader, Header
from hitless.protocol.manifest import Manifest
from hitless.rpc.peer import Frame
from hitless_cloud.compat import membership
from hitless_cloud.compat.codec import ABSENT
from hitless_cloud.releases.build import list_release_numbers
from hitless_cloud.releases.v1 import checkpoint as first_checkpoint
from hitless_cloud.services import checks, messages
from hitless_cloud.services.config import NetworkConfig
from hitless_cloud.services.hypervisor import state as hypervisor_state
from hitless_cloud.services.hypervisor.messages import HYPERVISOR_REQUESTS
from hitless_cloud.services.hypervisor.migration.memory import deltas, frames
from hitless_cloud.services.hypervisor.migration.protocol import record as migration_record
from hitless_cloud.services.hypervisor.migration.protocol.messages import (
    STREAM_MESSAGES,
    Checkpoint,
    ExpectSockets,
    ExportSize,
    FallbackAddress,
    FramesHello,
    MachineSetup,
    UdpFlows,
)
from hitless_cloud.services.network import layout
from hitless_cloud.services.network.agent import AppliedView
from hitless_cloud.services.network.messages import NETWORK_REQUESTS
from hitless_cloud.services.storage.messages import STORAGE_REQUESTS
from hitless_openstack import state as openstack_state
from tests.support.control_plane import import_release

FINGERPRINTS_PATH = Path(__file__).with_name("fingerprints.json")
REQUEST_TYPES = (
    *messages.CONDUCTOR_REQUESTS,
    *HYPERVISOR_REQUESTS,
    *NETWORK_REQUESTS,
    *STORAGE_REQUESTS,
)
MESSAGE_TYPES = {*REQUEST_TYPES, *(request.reply_type for request in REQUEST_TYPES)}
# Formats that are the same in every release of the built-in cloud.
UNVERSIONED_TYPES = (
    Frame,
    membership.Registration,
    membership.Heartbeat,
    membership.HeartbeatReply,
    membership.Retirement,
    checks.CheckReply,
    AppliedView,
    hypervisor_state.GuestRecord,
)
FIRST_STREAM_MESSAGES = tuple(
    first_checkpoint.Checkpoint if item is Checkpoint else item for item in STREAM_MESSAGES
)
# Formats with a version of their own.
PRODUCT_TYPES = {
    f"journal {JOURNAL_FORMAT_VERSION}": records.Entry,
    "hitless-migration-udp-flows/1": UdpFlows,
    "hitless-migration-fallback/1": FallbackAddress,
    "hitless-migration-export-size/1": ExportSize,
    "5 migration stream": tuple[FramesHello, MachineSetup, ExpectSockets, Checkpoint],
    "command record 1": CommandRecord,
    "header 1": Header,
    "header 2": ExtendedHeader,
    "static guests 1": GuestState,
    "static guests 2": GuestExtension,
    "manifest 3": Manifest,
    f"node API {node_messages.NODE_API_VERSION}": tuple[
        node_messages.NodeRequest, node_api.NodeStatus, node_api.StepOutcome
    ],
    "node state 1": node_state.Header | node_state.Selection | node_state.StepRecord,
    "openstack state 1": openstack_state.State,
    "process record 1 of manifest 3": ProcessRecord,  # It embeds a component.
    "unit environment 1": EnvironmentHeader,
    "supervision 1": tuple[
        supervision.Launch, supervision.ServiceMessage, supervision.AgentMessage
    ],
}

NETWORK = NetworkConfig("10.64.0.0/16", "100.64.0.0/16", "tunnel", "public")
RULES = (
    messages.SecurityRule("icmp", 0, 0, "0.0.0.0/0"),
    messages.SecurityRule("tcp", 22, 22, "0.0.0.0/0"),
    messages.SecurityRule("udp", 1000, 2000, "192.0.2.0/24"),
)
PORTS = (
    messages.Port("a", "10.64.0.2", RULES, 1),
    messages.Port("b", "10.64.0.3", (), 1, incoming=True),
)


def remove_descriptions(schema):
    """Remove docstrings. A field named "description" has a schema, not a string, and stays."""
    if isinstance(schema, dict):
        return {
            key: remove_descriptions(item)
            for key, item in schema.items()
            if not (key == "description" and isinstance(item, str))
        }
    return schema


def hash_value(value):
    document = msgspec.to_builtins(value, order="deterministic")
    return hashlib.sha256(json.dumps(document, sort_keys=True).encode()).hexdigest()[:16]


def hash_type(wire_type):
    return hash_value(remove_descriptions(msgspec.json.schema(wire_type)))


def compute_shared_fingerprints():
    return {f"0 {item.__name__}": hash_type(item) for item in UNVERSIONED_TYPES} | {
        "0 base chains": hash_value(
            [
                layout.build_host_base(NETWORK, "entry"),
                layout.build_gateway_base(NETWORK, "entry"),
                layout.CREATE_UDP_FLOWS,
            ]
        ),
        "0 guest control": hash_value([guest.encode_control(k, [1]) for k in guest.ControlKind]),
        "0 migration decision": hash_value(
            [migration_record._UNDECIDED, migration_record._SWITCHED]
        ),
        "5 page frames": hash_value([frames.HEADER.format, list(frames.Kind), deltas.LINE_SIZE]),
        "0 migration record": hash_type(migration_record.Record),
        "0 migration stream": hash_type(tuple[FIRST_STREAM_MESSAGES]),
    }


def compute_release_fingerprints(version):
    fingerprints = {}
    for module, types in (("messages", MESSAGE_TYPES), ("handoff", hypervisor_state.HANDOFF_TYPES)):
        formats = import_release(version, module).FORMATS
        for item in types:
            if formats.get(item) is ABSENT:
                continue
            wire_type = formats[item].wire_type if item in formats else item
            fingerprints[item.__name__] = hash_type(wire_type)
    [state_format] = import_release(version, "attachments").FORMATS.values()
    fingerprints["attachments file"] = hash_type(state_format.wire_type)
    fingerprints["servers row"] = hash_value(import_release(version, "rows").ROW_FORMAT)
    flows = import_release(version, "flows").LAYOUT
    fingerprints["flow filter"] = hash_value(flows.build_filter("prefix_", PORTS))
    translation = flows.build_translation("prefix_", NETWORK, {"10.64.0.2": "100.64.0.2"})
    fingerprints["flow translation"] = hash_value(translation)
    return {f"{version} {name}": value for name, value in fingerprints.items()}


def compute_fingerprints():
    fingerprints = {name: hash_type(item) for name, item in PRODUCT_TYPES.items()}
    fingerprints["bundle 1"] = hash_value([bundle.MAGIC, bundle.MANIFEST_PATH])
    fingerprints |= compute_shared_fingerprints()
    for version in list_release_numbers():
        fingerprints |= compute_release_fingerprints(version)
    return fingerprints


def test_no_format_changes_without_a_new_version():
    assert compute_fingerprints() == json.loads(FINGERPRINTS_PATH.read_text()), __doc__


def test_each_of_releases_1_to_3_changes_the_flow_layout_and_the_state_formats():
    fingerprints, versions = compute_fingerprints(), (1, 2, 3)
    for name in ("flow filter", "flow translation", "attachments file", "VolumeSnapshot"):
        assert len({fingerprints[f"{version} {name}"] for version in versions}) == len(versions)


if __name__ == "__main__":
    content = json.dumps(compute_fingerprints(), indent=2, sort_keys=True)
    FINGERPRINTS_PATH.write_text(content + "\n")
