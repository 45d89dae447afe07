"""The operator's own steps and health checks around the maintenance of a host."""

from typing import Literal, Protocol

from hitless.orchestrator.driver import Blocker

HookKind = Literal["before_host", "check_host", "after_host"]


class RetryLater(Blocker, frozen=True):
    """A `before_host` hook asks for another turn. For a job or a restore, it has failed."""

    retry_time: float


class Hooks(Protocol):
    async def run(self, kind: HookKind, host: str, release: str) -> list[Blocker]:
        """Run the operator's commands of `kind`. After a crash they run again."""
