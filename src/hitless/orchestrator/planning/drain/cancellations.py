"""Names what keeps a cancelled migration from ending."""

from collections.abc import Iterable

from hitless.orchestrator.driver import BlockedError, Blocker, Member
from hitless.orchestrator.planning.drain.fleet import Fleet
from hitless.orchestrator.planning.drain.migrations import Migrations
from hitless.orchestrator.planning.drain.reservations import Reservations
from hitless.orchestrator.planning.drain.transfers import Transfer


class Cancellations:
    def __init__(
        self,
        fleet: Fleet,
        migrations: Migrations,
        reservations: Reservations,
    ) -> None:
        self._fleet = fleet
        self._migrations = migrations
        self._reservations = reservations

    async def check_overdue(self, transfers: Iterable[Transfer]) -> None:
        """No health check runs outside an operation, and it exempts some hosts within one."""
        if overdue := [item for item in transfers if item.is_overdue()]:
            await self._reservations.synchronize()
            if blockers := self.describe_overdue(
                item
                for item in overdue
                if item.move.migration_id in self._migrations.transfers.by_id
            ):
                raise BlockedError(*blockers)

    def describe_overdue(self, transfers: Iterable[Transfer]) -> list[Blocker]:
        """A migration's end needs both hosts, and also other nodes, such as the network's."""
        blockers = []
        for transfer in transfers:
            move, unreachable = transfer.move, self._reservations.unreachable_members
            members = [item for item in unreachable if item.node in transfer.hosts]
            members = members or [i for i in unreachable if i.node not in self._fleet.hosts]
            detail = (
                f"does not end the migration of {move.guest_id} from {move.source} to"
                f" {move.destination}, which blocks the drains of both"
            )
            blockers += describe_members(members, detail) or [
                Blocker("member_unreachable", move.source, f"or {move.destination} {detail}")
            ]
        return blockers


def describe_members(members: Iterable[Member], detail: str) -> list[Blocker]:
    return [Blocker("member_unreachable", f"{m.node}/{m.component}", detail) for m in members]
