"""The racks in which no further host may enter maintenance."""

import collections
import dataclasses
from collections.abc import Collection, Container

from hitless.orchestrator.model.plan import NodePlan
from hitless.orchestrator.model.records import MaintenanceStarted


@dataclasses.dataclass(frozen=True)
class _AllRacksExcept:
    open_racks: frozenset[str]

    def __contains__(self, rack: object) -> bool:
        return rack not in self.open_racks


def find_full_racks(
    occupants: Collection[MaintenanceStarted | NodePlan],
    rack_limit: int | None,
    single_rack_role: str | None,
) -> Container[str]:
    """The nodes of `single_rack_role` that are in maintenance must all be in one rack."""
    full_racks: frozenset[str] = frozenset()
    if rack_limit:
        counts = collections.Counter(node.rack for node in occupants)
        full_racks = frozenset(rack for rack, count in counts.items() if count >= rack_limit)
    if single_rack_role and (racks := {n.rack for n in occupants if n.role == single_rack_role}):
        # A node without a rack is a failure domain of its own.
        return _AllRacksExcept(frozenset(racks - full_racks - {""} if len(racks) == 1 else ()))
    return full_racks
