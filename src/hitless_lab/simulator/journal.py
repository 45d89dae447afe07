"""The `Journal` of one simulated leader."""

from collections.abc import Sequence

from hitless.orchestrator.model.records import Entry
from hitless.protocol.node_api import StaleEpochError
from hitless_lab.simulator import timings
from hitless_lab.simulator.session import Session


class SimulatedJournal:
    def __init__(self, session: Session) -> None:
        self._session = session
        self._world = session.world

    @property
    def epoch(self) -> int:
        return self._session.epoch

    async def read(self, after_sequence: int = 0) -> list[Entry]:
        def read_entries() -> list[Entry]:
            self._require_database()
            return self._world.journal[after_sequence:]

        return await self._session.read(read_entries, timings.DATABASE_CALL_S)

    async def append(self, entries: Sequence[Entry]) -> None:
        entries = list(entries)

        async def commit() -> None:
            self.confirm_epoch()
            stored = self._world.journal
            for entry in entries:
                is_valid = entry.sequence == len(stored) + 1 or (
                    entry.sequence <= len(stored) and stored[entry.sequence - 1] == entry
                )
                self._world.findings.require(is_valid, "O1", f"the journal refuses {entry}")
                if entry.sequence > len(stored):
                    stored.append(entry)
                    self._world.publish_event(entry)

        label = "journal " + "+".join(type(entry.record).__name__ for entry in entries)
        await self._session.write(label, commit, timings.DATABASE_CALL_S)

    def confirm_epoch(self) -> None:
        self._require_database()
        if self.epoch < self._world.leader_epoch:
            raise StaleEpochError(f"epoch {self.epoch} is older than {self._world.leader_epoch}")

    def _require_database(self) -> None:
        if self._world.database_outage_count:
            raise ConnectionError("the database is unavailable")
