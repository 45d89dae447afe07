"""The limits that the promises state, and the constants that observers share with the checks."""

from typing import Literal, NamedTuple

from hitless_lab.guest.protocol import EPHEMERAL_SERVICE_PORT, RAW_ECHO_PORT

MAX_HANDOFF_PAUSE_S = 0.2
MAX_MIGRATION_PAUSE_S = 0.5
MIN_WORK_RATIO = 0.5
WORK_WINDOW_S = 5.0
PING_TIMEOUT_S = 1.0
STALL_THRESHOLD_S = 0.02  # Shorter round trips are scheduling noise, and are not summed.
MAX_CONNECTION_STALL_S = 5.0  # Covers two retransmitted SYNs; G5 is the check for single losses.
MAX_RULE_DELAY_S = 5.0
MAX_WRITE_OUTAGE_S = 5.0
MAX_FAILOVER_OUTAGE_S = 10.0
MAX_REFUSAL_DURATION_S = 2.0
MIN_SUCCESS_RATIO = 0.99  # Of first attempts.
MAX_RETRY_DURATION_S = 30.0
MAX_CREATE_DURATION_S = 60.0
MAX_PAUSE_REACTION_S = 30.0
MAX_TAKEOVER_S = 5.0
REPORT_DELAY_S = 2.0  # From a check that fails until its pause is journaled.

SAMPLING_INTERVAL_S = 0.01  # Of the guest's clock, and of probes from another guest.
DISK_READ_INTERVAL_S = 0.05
NETWORK_SAMPLE_SIZE = 100  # Guests with fast probes while a network node is in maintenance.
MIN_PEER_AGE_S = 3  # A new guest's route may have reached only some network nodes.
# The process watcher reads start times in ticks of 10 ms, and may notice an exit late. The longest
# delay that it measured in the run is added to this.
PROCESS_TIME_TOLERANCE_S = 0.15
MAX_WATCHER_DELAY_S = 3.0
# A rule change adds or removes a rule for each.
TOGGLED_PORTS = (
    ("udp", RAW_ECHO_PORT),
    ("udp", EPHEMERAL_SERVICE_PORT),
    ("tcp", EPHEMERAL_SERVICE_PORT),
)


class Feature(NamedTuple):
    release: int
    gate: Literal["activation", "contract"]
    method: str
    path: str  # "{}" is a server's ID.
    body: dict[str, object] | None = None


FEATURES = {
    "label_summary": Feature(2, "activation", "GET", "/v1/labels"),
    "server_description": Feature(
        2, "contract", "PUT", "/v1/servers/{}/description", {"description": "probe"}
    ),
    "priority_summary": Feature(3, "activation", "GET", "/v1/priorities"),
    "server_tags": Feature(3, "contract", "PUT", "/v1/servers/{}/tags", {"tags": ["probe"]}),
}

# The columns of the servers table in which each release stores a label and a priority.
COLUMNS = {
    1: frozenset({"label", "priority"}),
    2: frozenset({"label_key", "label_value", "priority"}),
    3: frozenset({"label_key", "label_value", "priority_number"}),
    4: frozenset({"label_key", "label_value", "priority_number"}),
    5: frozenset({"label_key", "label_value", "priority_number"}),
    6: frozenset({"label_key", "label_value", "priority_number"}),
}
