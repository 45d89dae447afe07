"""How the kinds of operation differ, apart from the steps of their plans."""

import dataclasses
from typing import Literal

from hitless.orchestrator.model.plan import Direction


@dataclasses.dataclass(frozen=True)
class TargetRules:
    result: Literal["finalized", "rolled_back"]
    # The preconditions must hold, and every node must answer and be confirmed on the target.
    # Otherwise an unreachable or deferred node blocks only if it has to change, in its own step.
    requires_whole_fleet: bool
    # The operation repairs the source release's failures, so it cannot wait for them to end:
    # checks that failed before a node's maintenance are excused, and so are that release's members.
    tolerates_source_failures: bool
    # A node that fails its gate returns to the source release. Otherwise it stays in maintenance.
    restores_failed_node: bool


TARGET_RULES: dict[Direction, TargetRules] = {
    "upgrade": TargetRules(
        result="finalized",
        requires_whole_fleet=True,
        tolerates_source_failures=False,
        restores_failed_node=True,
    ),
    "rollback": TargetRules(
        result="rolled_back",
        requires_whole_fleet=False,
        tolerates_source_failures=True,
        restores_failed_node=False,
    ),
}
