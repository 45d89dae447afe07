"""Why a node may not start its maintenance now, while the other nodes go on."""

from typing import Literal

import msgspec

from hitless.orchestrator.driver import Blocker

WaitReason = Literal[
    "not_selected",
    "stage",
    "rolled_back",
    "disruption_budget",
    "blackout",
    "hook",
    "notice",
    "last_node",
]


class Wait(msgspec.Struct, frozen=True):
    reason: WaitReason
    detail: str
    # The Unix time at which it is evaluated again. With None, it pauses the operation once nothing
    # else can advance.
    until: float | None = None
    key: str = ""  # `FleetCache.end_waits(key)` has it evaluated again.

    def build_blocker(self, node: str) -> Blocker:
        return Blocker("host_waiting", node, f"{self.reason}: {self.detail}")
