"""Everything that a run observed. Times are seconds of the real-time clock.

Each observer saves its own part as one MessagePack file, and `load_history` merges them.
"""

import array
import enum
import math
import struct
from collections.abc import Iterator
from pathlib import Path
from typing import Literal, NamedTuple

import msgspec

from hitless.orchestrator.model.records import Entry
from hitless_lab.cpu_usage import CpuTimes
from hitless_lab.guest.protocol import FlowCounts
from hitless_lab.layout import PlannedGuest, PlannedHost
from hitless_lab.report import FaultOutcome, StolenPeriod
from hitless_lab.scenario import Scenario

HISTORY_DIRECTORY = "history"
UNANSWERED = -1.0  # In place of a latency.
EXCHANGE_ROW = struct.Struct("<dfBHIQ")


class Guest(msgspec.Struct, frozen=True):
    guest_id: str
    tenant: str
    memory_mib: int
    address: str
    floating_address: str
    volume_id: str
    seed: int
    connection_count: int
    disk_writes_per_s: float
    initial: bool  # It ran before the observation began.
    rules: tuple[str, ...] = ()  # At its create, from `format_rule`.
    group: str = ""
    group_scope: str = "host"
    coarse_probes: bool = False
    resident_ratio: float = 1  # The share of its RAM that the scenario has it fill.
    changed_word_count: int = 512  # Of a page, by each background write.


class ExchangeKind(enum.IntEnum):
    """Each comment gives the meaning of `Exchange.index` and `Exchange.value`."""

    CONNECT = 0  # A new connection and its first echo.
    ECHO = 1
    CONTROL = 2
    WRITE_PAGE = 3  # Page, sequence.
    READ_PAGE = 4  # Page, the sequence that it holds.
    CHECK_MEMORY = 5  # Count of wrong pages, checksum of the sequences of all pages.
    WRITE_BLOCK = 6  # Block, sequence.
    READ_BLOCK = 7  # Block, the sequence that it holds.
    READ_STORAGE = 8  # The same, from the volume's file on the storage node.


class Exchange(NamedTuple):
    """One request over TCP. `error` is EBADMSG if a page or block does not match its sequence."""

    sent: float
    latency_s: float
    kind: int
    error: int = 0
    index: int = 0  # type: ignore[assignment]
    value: int = 0


class StatusSample(msgspec.Struct, array_like=True, gc=False):
    """The guest's own measurements. The maximums cover the time since the previous sample."""

    time: float
    clock_s: float
    sampled: bool  # The guest has sampled its clock since the previous sample.
    work_count: int
    max_gap_s: float
    peer_id: str = ""  # The guest that it probed last.
    peer_sent_count: int = 0
    peer_lost_count: int = 0
    peer_max_round_trip_s: float = 0
    denied_count: int = 0
    disk_error_count: int = 0


class GuestEvidence(msgspec.Struct):
    guest_id: str
    first_reply_at: float | None = None
    stopped_at: float = 0  # When probing ended, for a delete or at the end of the run.
    ping_times: bytes = b""  # Doubles, ascending.
    ping_round_trips: bytes = b""  # Floats, from the kernel's receive timestamps.
    exchanges: bytes = b""  # EXCHANGE_ROW, in the order of completion.
    statuses: list[StatusSample] = []
    nonces: dict[int, float] = {}  # When each was first seen.
    counter_regressions: list[float] = []  # Replies not counted above an earlier reply.
    connection_failures: list[tuple[float, str]] = []
    denied_probe_count: int = 0
    denied_replies: list[float] = []
    raw_port_open: bool | None = None  # At the end of the run.
    answered_after_delete: bool = False
    machine: int = 0  # That probed it from outside.

    def get_pings(self) -> tuple["array.array[float]", "array.array[float]"]:
        return array.array("d", self.ping_times), array.array("f", self.ping_round_trips)

    def get_exchanges(self) -> Iterator[Exchange]:
        return map(Exchange._make, EXCHANGE_ROW.iter_unpack(self.exchanges))

    def get_disk_requests(self) -> Iterator[Exchange]:
        """They are sent one at a time, so their order is also that of sending."""
        kinds = (ExchangeKind.WRITE_BLOCK, ExchangeKind.READ_BLOCK)
        return (item for item in self.get_exchanges() if item.kind in kinds)


class BulkEvidence(msgspec.Struct):
    """Of a guest's TCP streams, its disk load, or one of its UDP flows."""

    guest_id: str
    kind: Literal["tcp", "udp", "disk"]
    offered_bytes_per_s: float
    started: float = 0
    stopped: float = 0
    byte_count: int = 0  # Echoed and verified; sent; or written.
    failure: tuple[float, str] | None = None
    sent_count: int = 0  # Of datagrams.
    inbound: list[tuple[float, FlowCounts]] = []  # The guest's counts, with their times.
    outbound: list[tuple[float, FlowCounts]] = []  # The client's, of the echoes.
    exchanges: bytearray = bytearray()  # EXCHANGE_ROW, with extents in place of blocks.


class ServerState(msgspec.Struct, frozen=True, gc=False):
    """The part of a server record that writes change."""

    id: str
    revision: int
    label: str
    priority: int


class Attempt(msgspec.Struct, frozen=True, array_like=True, gc=False):
    sent: float
    finished: float
    status: int  # 0 without a response.
    code: str = ""  # The API's error code, or "timeout", "reset" or "not_connected".
    retry_after: bool = False
    message: str = ""  # Of the API's error.

    @property
    def refused(self) -> bool:
        """Whether the API promised that this attempt had no effect and can be repeated."""
        return self.status in (429, 503) and self.retry_after and self.code not in _UNKNOWN_CODES

    @property
    def answered(self) -> bool:
        return 200 <= self.status < 300 or self.status == 404


_UNKNOWN_CODES = ("outcome_unknown", "")
CallKind = Literal[
    "get", "list", "update", "replay", "create", "delete", "get_rules", "put_rules", "feature"
]


class ApiCall(msgspec.Struct, array_like=True):
    """One request, with each of its attempts under the same idempotency key."""

    kind: CallKind
    scheduled: float
    tenant: str
    server_id: str = ""  # For a list, its `after` parameter.
    label: str | None = None  # As written. For a feature probe, the feature's name.
    priority: int | None = None
    attempts: list[Attempt] = []
    states: list[int] = []  # The records returned, as indexes into History.server_states.
    last_page: bool = False
    is_keep_alive: bool = False  # Its client has one connection, and keeps it after a refusal.

    @property
    def succeeded(self) -> bool:
        return 200 <= self.attempts[-1].status < 300

    @property
    def finished(self) -> float:
        return self.attempts[-1].finished


class RuleChange(msgspec.Struct):
    """A change that opens or closes the guest's TOGGLED_PORTS."""

    guest_id: str
    permitted: bool
    acknowledged_at: float
    checked_until: float
    applied_at: float | None = None  # When the API first showed it as applied.
    reachable: bool | None = None  # Probed right after `applied_at`.
    surviving_flows: list[str] = []  # The protocols of those that outlived the removal.


class InstalledRules(msgspec.Struct):
    """What a node's kernel holds at the end of the run."""

    node: str
    installed: list[str]  # A guest's address before `format_rule`, or `format_translation`.
    listed_at: float


def format_rule(
    protocol: str, port_min: int = 0, port_max: int = 0, source_network: str = "0.0.0.0/0"
) -> str:
    return f"{protocol} {port_min}-{port_max} from {source_network}"


def format_translation(address: str, result: str) -> str:
    return f"{address} to {result}"


class Placement(msgspec.Struct, frozen=True):
    """The cloud's record of a guest at the end of the run."""

    id: str
    host: str | None
    status: str
    memory_mib: int


class Process(msgspec.Struct, gc=False):
    node: str
    component: str  # One of a release, or "guest".
    pid: int
    started: float
    release: int | str = 0  # Of the code that it runs.
    guest_id: str = ""
    exited: float | None = None
    resident_mib: float | None = None  # Allocated in a guest's RAM, at the end of the run.


class PowerEvent(msgspec.Struct, frozen=True):
    node: str
    event: str  # "boot", "reboot" or "power_loss".
    time: float


class SchemaSample(msgspec.Struct):
    """A state of the database, seen in consecutive polls."""

    first_seen: float  # When the first of them finished.
    last_seen: float  # When the last of them began.
    cap: int
    contracted: int
    columns: list[str]  # Of the servers table.
    cordoned_guests: dict[str, list[str]] = {}  # The guests and reservations of cordoned hosts.
    reservation_count: int = 0
    oldest_member_release: int = 0


# A standby is "current" while it keeps up with the primary, and otherwise "behind".
DatabaseState = Literal["primary", "current", "behind", "replaying", "cloning"]


class DatabasePeriod(msgspec.Struct):
    """A state of one PostgreSQL server, seen in consecutive polls."""

    node: str
    state: DatabaseState
    start: float
    end: float


class RowComparison(msgspec.Struct, frozen=True):
    """The old and the new columns of a range of rows."""

    time: float
    row_count: int
    mismatch_count: int


class ArchiveChecksum(msgspec.Struct, frozen=True):
    """Of the rows that were soft-deleted before the run, read in the columns of `release`."""

    time: float
    release: int
    row_count: int
    checksum: int


class CapturedMessage(msgspec.Struct, frozen=True, array_like=True):
    time: float
    method: str
    version: int
    sender: str  # "NODE/COMPONENT"
    sender_release: int | str  # 0 for a sender on another machine.
    receiver: str
    receiver_release: int | str
    error: str = ""  # From the receiver's own decoder, or the refusal that the message carries.

    @property
    def is_between_releases(self) -> bool:
        return self.sender_release not in (0, self.receiver_release)


class ControlRecord(msgspec.Struct):
    """The control's probes from one machine to another, or to one of its own CPUs."""

    source: int
    target: int
    cpu: int | None = None
    sent_count: int = 0
    stalls: list[tuple[float, float]] = []  # From when a slow probe was due until its reply.
    losses: list[tuple[float, float]] = []


class MachineSample(msgspec.Struct, array_like=True):
    """Cumulative counters. Those of packets cover the link to the lab's other machines."""

    machine: int
    time: float
    cpu_count: int
    cpu_times: CpuTimes
    cpu_pressure_s: float  # Some task waited for a CPU.
    disk_pressure_s: float
    sent_bytes: int = 0
    sent_packets: int = 0
    received_bytes: int = 0
    received_packets: int = 0
    dropped_packets: int = 0


class ProgramSample(msgspec.Struct, array_like=True):
    machine: int
    time: float
    cpu_times_s: dict[str, float]  # By component or program, since the previous sample.


class Fault(msgspec.Struct):
    fault_id: str
    action: str
    nodes: list[str]
    component: str  # Empty for whole nodes.
    started: float
    ended: float | None = None
    network: str = ""  # Of a partition.
    disk: str = "intact"  # That the nodes return with.
    peer: str = ""  # The primary, whose PostgreSQL port a replication fault cuts or slows.


class OperationRequest(msgspec.Struct, frozen=True):
    kind: Literal["upgrade", "rollback"]
    release: int | str
    time: float


class CalendarStart(msgspec.Struct, frozen=True):
    """What the scenario's `[calendar]` refers to."""

    time: float  # Of the first `apply`.
    named_guests: dict[str, PlannedGuest]  # By ID.

    def list_guest_ids(self) -> dict[str, str]:
        return {guest.name: guest_id for guest_id, guest in self.named_guests.items()}


class Run(msgspec.Struct):
    scenario: Scenario
    roles: dict[str, str]  # By node.
    hosts: dict[str, PlannedHost]
    started: float
    finished: float
    final_state: str
    fault_outcomes: list[FaultOutcome] = []
    load_stopped: float = math.inf  # The final evidence is collected from then until `finished`.
    are_placements_listed: bool = True  # False if the API gave no final list of guests.
    machines: dict[str, int] = {}  # By node.
    placements_listed: float = math.inf  # When the request for that final list was sent.


class History(msgspec.Struct):
    format_version: Literal[1] = 1
    run: Run | None = None
    requests: list[OperationRequest] = []
    calendar_starts: list[CalendarStart] = []  # At most one.
    faults: list[Fault] = []
    journal: list[Entry] = []  # The orchestrator's claims, which the other evidence must confirm.
    journal_receipts: list[tuple[int, float]] = []  # When each sequence arrived on the live feed.
    leader_epochs: list[tuple[int, float]] = []  # When a client first reached each leader.
    guests: list[Guest] = []
    evidence: list[GuestEvidence] = []
    bulk: list[BulkEvidence] = []
    stolen_periods: list[StolenPeriod] = []
    control_records: list[ControlRecord] = []
    machine_samples: list[MachineSample] = []
    program_samples: list[ProgramSample] = []
    server_states: list[ServerState] = []
    initial_states: list[ServerState] = []
    calls: list[ApiCall] = []
    rule_changes: list[RuleChange] = []
    installed_rules: list[InstalledRules] = []
    placements: list[Placement] = []
    processes: list[Process] = []
    probe_guest_ids: list[str] = []  # Seen in the database as guests of the driver's own tenant.
    probe_addresses: list[tuple[str, float]] = []  # Of those, and when each was last seen.
    watcher_delays_s: list[float] = []  # How late the process watcher ran, at the most.
    power_events: list[PowerEvent] = []
    schema_samples: list[SchemaSample] = []
    database_periods: list[DatabasePeriod] = []
    row_comparisons: list[RowComparison] = []
    archive_checksums: list[ArchiveChecksum] = []
    messages: list[CapturedMessage] = []
    observer_errors: list[str] = []  # Each makes the run invalid.


def save_history(part: History, lab_directory: str | Path, name: str) -> None:
    directory = Path(lab_directory, HISTORY_DIRECTORY)
    directory.mkdir(exist_ok=True)
    (directory / f"{name}.msgpack").write_bytes(msgspec.msgpack.encode(part))


def load_history(lab_directory: str | Path) -> History:
    history = History()
    for path in sorted(Path(lab_directory, HISTORY_DIRECTORY).glob("*.msgpack")):
        part = msgspec.msgpack.decode(path.read_bytes(), type=History)
        history.run = history.run or part.run
        for name in History.__struct_fields__:
            if isinstance(values := getattr(part, name), list):
                getattr(history, name).extend(values)
    return history
