"""Runs the commands under `[[server.hooks]]`."""

import os
from collections.abc import Sequence

from hitless.node.commands import run_command
from hitless.orchestrator.driver import Blocker
from hitless.orchestrator.hooks import HookKind
from hitless.server.config import Hook


class CommandHooks:
    def __init__(self, hooks: Sequence[Hook]) -> None:
        self._hooks = hooks

    async def run(self, kind: HookKind, host: str, release: str) -> list[Blocker]:
        environment = {**os.environ, "HITLESS_HOST": host, "HITLESS_RELEASE": release}
        for hook in self._hooks:
            if hook.kind == kind:
                outcome = await run_command(hook.command, hook.timeout_s, environment)
                if outcome.state != "succeeded":
                    detail = f"the {kind} hook failed: {outcome.detail}"
                    return [Blocker("step_failed", f"{host}/{hook.name}", detail)]
        return []
