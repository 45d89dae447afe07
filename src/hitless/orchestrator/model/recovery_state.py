"""What the journal knows about its own identity, to compare it with the headers on the nodes."""

import dataclasses
import itertools

from hitless.orchestrator.model import records
from hitless.protocol.headers import Position, SchemaRun

_NAMED_INSTALL_COUNT = 3  # So many consecutive nodes may lose their disks beside the journal.


@dataclasses.dataclass
class RecoveryState:
    fleet_id: str = ""
    epoch: int = 0  # Of the latest entry.
    last_sequences: dict[int, int] = dataclasses.field(default_factory=dict)  # By epoch.
    is_outdated: bool = False  # From JournalOutdated to the next JournalRestored.
    restore_sequence: int = 0  # Of the latest JournalRestored.
    recovered: records.FleetRecovered | None = None  # The latest.
    replaced: records.ReplacedJournalNoted | None = None  # From a restore to its recovery.
    # Those that it could not read, and that have completed no maintenance since.
    unread_nodes: set[str] = dataclasses.field(default_factory=set)
    schema_runs: tuple[SchemaRun, ...] | None = None  # None before the first change.
    # By node whose install has started in this upgrade, in that order: the nodes just before it.
    previous_installs: dict[str, tuple[str, ...]] = dataclasses.field(default_factory=dict)

    def lacks_position(self, position: Position) -> bool:
        """Whether `position` is that of an entry which this journal has lost."""
        return position.sequence > self.last_sequences.get(position.epoch, 0)

    def is_ahead(self, node: str, position: Position) -> bool:
        """Whether a header of `node` at `position` knows more about that node than the journal.

        An old disk can bring back a lost one that a recovery has already read.
        """
        is_read = self.recovered and position <= self.recovered.position
        return self.lacks_position(position) and (node in self.unread_nodes or not is_read)

    def list_latest_installs(self) -> tuple[str, ...]:
        return tuple(itertools.islice(reversed(self.previous_installs), _NAMED_INSTALL_COUNT))

    def apply_entry(self, entry: records.Entry) -> None:
        self.epoch, self.last_sequences[entry.epoch] = entry.epoch, entry.sequence
        match entry.record:
            case records.ActionStarted(node, "install") | records.PlatformObserved(
                node, "changing" | "new"
            ):
                self.previous_installs.setdefault(node, self.list_latest_installs())
            case records.MaintenanceEnded(node, "completed"):
                self.unread_nodes.discard(node)
            case records.OperationFinished():
                self.previous_installs.clear()
            case records.SchemaTableChanged(runs):
                self.schema_runs = runs
            case records.FleetRegistered(fleet_id):
                self.fleet_id = fleet_id
            case records.JournalOutdated():
                self.is_outdated = True
            case records.JournalRestored():
                self.is_outdated, self.replaced = False, None
                self.restore_sequence = entry.sequence
                self.previous_installs.clear()
            case records.ReplacedJournalNoted() as replaced:
                self.replaced = replaced
            case records.FleetRecovered(fleet) as record:
                self.replaced = None
                self.fleet_id, self.schema_runs = fleet.fleet_id, fleet.schema_runs
                self.recovered, self.unread_nodes = record, set(record.unread_nodes)
