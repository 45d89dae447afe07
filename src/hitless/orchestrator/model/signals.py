"""The operator's own conditions for an upgrade to go on. A rollback never evaluates them."""

from typing import Literal, Protocol

from hitless.orchestrator.driver import Blocker

SignalGate = Literal["preflight", "role", "soak", "activate", "finalize"]
# Nodes may still run a replaced release at these gates.
MIXED_FLEET_GATES: tuple[SignalGate, ...] = ("preflight", "role", "soak")


class UnansweredSignal(Blocker, frozen=True):
    """Its value is unknown, so a corrected release cannot excuse it."""


class Signals(Protocol):
    async def check_gate(self, gate: SignalGate, release: str) -> list[Blocker]:
        """Return a `signal_failed` blocker, under its name, for each signal that does not pass."""
