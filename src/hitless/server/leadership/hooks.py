"""Runs the commands under `[[server.hooks]]`."""

import os
import time
from collections.abc import Awaitable, Callable, Sequence

from hitless.node.commands import run_command
from hitless.orchestrator.driver import Blocker
from hitless.orchestrator.model.hooks import HookKind, RetryLater
from hitless.orchestrator.model.state import JournalState
from hitless.orchestrator.runtime.calls import call_with_retry
from hitless.server.config import Hook

_DEFAULT_RETRY_DELAY_S = 300.0


class CommandHooks:
    def __init__(
        self,
        hooks: Sequence[Hook],
        confirm_epoch: Callable[[], Awaitable[int]],
        get_state: Callable[[], JournalState] = JournalState,
    ) -> None:
        """`confirm_epoch` proves leadership by a quorum commit, or raises StaleEpochError."""
        self._confirm_epoch = confirm_epoch
        self._hooks = hooks
        self._get_state = get_state

    async def run(self, kind: HookKind, host: str, release: str) -> list[Blocker]:
        state = self._get_state()
        maintenance, operation = state.maintenances.get(host), state.get_unfinished_operation()
        guest_ids = maintenance.guest_ids if maintenance else None
        if operation and not maintenance:  # A check after a soak, or during the ramp.
            guest_ids = operation.guest_ids.get(host)
        environment = {
            **os.environ,
            "HITLESS_HOST": host,
            "HITLESS_RELEASE": release,
            "HITLESS_GUESTS": "\n".join(guest_ids or ()),
            "HITLESS_TICKET": operation.ticket if operation else "",
        }
        for hook in self._hooks:
            if hook.kind == kind:
                environment["HITLESS_EPOCH"] = str(await call_with_retry(self._confirm_epoch))
                outcome = await run_command(hook.command, hook.timeout_s, environment)
                if kind == "before_host" and outcome.exit_code == os.EX_TEMPFAIL:
                    detail = f"the hook {hook.name} answered later: {outcome.detail}"
                    retry_time = time.time() + (hook.retry_delay_s or _DEFAULT_RETRY_DELAY_S)
                    return [RetryLater("step_failed", f"{host}/{hook.name}", detail, retry_time)]
                if outcome.state != "succeeded":
                    detail = f"the {kind} hook failed: {outcome.detail}"
                    return [Blocker("step_failed", f"{host}/{hook.name}", detail)]
        return []
