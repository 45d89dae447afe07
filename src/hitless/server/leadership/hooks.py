"""Runs the commands under `[[server.hooks]]`."""

import os
from collections.abc import Awaitable, Callable, Sequence

from hitless.node.commands import run_command
from hitless.orchestrator.driver import Blocker
from hitless.orchestrator.model.hooks import HookKind
from hitless.orchestrator.runtime.calls import call_with_retry
from hitless.server.config import Hook


class CommandHooks:
    def __init__(self, hooks: Sequence[Hook], confirm_epoch: Callable[[], Awaitable[int]]) -> None:
        """`confirm_epoch` proves leadership by a quorum commit, or raises StaleEpochError."""
        self._confirm_epoch = confirm_epoch
        self._hooks = hooks

    async def run(self, kind: HookKind, host: str, release: str) -> list[Blocker]:
        environment = {**os.environ, "HITLESS_HOST": host, "HITLESS_RELEASE": release}
        for hook in self._hooks:
            if hook.kind == kind:
                environment["HITLESS_EPOCH"] = str(await call_with_retry(self._confirm_epoch))
                outcome = await run_command(hook.command, hook.timeout_s, environment)
                if outcome.state != "succeeded":
                    detail = f"the {kind} hook failed: {outcome.detail}"
                    return [Blocker("step_failed", f"{host}/{hook.name}", detail)]
        return []
