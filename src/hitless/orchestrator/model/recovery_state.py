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
    recovered: records.FleetRecovered | None = None  # The latest.
    schema_runs: tuple[SchemaRun, ...] | None = None  # None before the first change.
    # By node whose install has started in this upgrade, in that order: the nodes just before it.
    previous_installs: dict[str, tuple[str, ...]] = dataclasses.field(default_factory=dict)

    def lacks_position(self, position: Position) -> bool:
        """Whether `position` is that of an entry which this journal has lost."""
        return position.sequence > self.last_sequences.get(position.epoch, 0)

    def is_unread(self, node: str) -> bool:
        return self.recovered is not None and node in self.recovered.unread_nodes

    def list_latest_installs(self) -> tuple[str, ...]:
        return tuple(itertools.islice(reversed(self.previous_installs), _NAMED_INSTALL_COUNT))

    def apply_entry(self, entry: records.Entry) -> None:
        self.epoch, self.last_sequences[entry.epoch] = entry.epoch, entry.sequence
        match entry.record:
            case records.ActionStarted(node, "install") | records.PlatformObserved(
                node, "changing" | "new"
            ):
                self.previous_installs.setdefault(node, self.list_latest_installs())
            case records.OperationFinished():
                self.previous_installs.clear()
            case records.SchemaTableChanged(runs):
                self.schema_runs = runs
            case records.FleetRegistered(fleet_id):
                self.fleet_id = fleet_id
            case records.JournalOutdated():
                self.is_outdated = True
            case records.JournalRestored():
                self.is_outdated = False
                self.previous_installs.clear()
            case records.FleetRecovered(fleet) as record:
                self.fleet_id, self.schema_runs = fleet.fleet_id, fleet.schema_runs
                self.recovered = record
