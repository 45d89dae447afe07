"""Takes the node of one journaled job from its cordon to its uncordon.

    update   cordon, stage, switch, gate, verify whether a missed reboot is needed, uncordon
    switch   cordon, stage, switch, uncordon
    rejoin   cordon, replace every process with one of the same release, gate, uncordon
    reboot   cordon, migrate all guests, install, reboot, verify, gate, uncordon

`run` skips the actions that the journal shows as done, so a new leader adopts a job with it. A node
that fails is not restored: the release that it came from cannot join the cloud.
"""

from hitless.orchestrator.driver import BlockedError, Blocker
from hitless.orchestrator.model import records
from hitless.orchestrator.model.hooks import HookKind
from hitless.orchestrator.model.transition import Transition
from hitless.orchestrator.runtime import gates
from hitless.orchestrator.runtime.actions import NodeActions
from hitless.orchestrator.runtime.calls import call_with_retry
from hitless.orchestrator.runtime.environment import Environment
from hitless.orchestrator.runtime.jobs.drain import empty_host
from hitless.orchestrator.runtime.jobs.rules import find_handoff_blockers
from hitless.placement.model import Guest
from hitless.protocol.bundle import Bundle

CORDON_OWNER = "job"
FAILURE_CORDON_OWNER = "failed"  # Until a job on the host succeeds, or `host uncordon`.


async def list_guests(environment: Environment, node: str) -> tuple[Guest, ...]:
    """Return the guests that `node` has or is receiving, also if it is removed."""
    if host := await call_with_retry(lambda: environment.driver.get_host(node)):
        return host.guests + host.incoming
    removed_nodes = await call_with_retry(environment.driver.list_removed_nodes)
    return next((item.guests for item in removed_nodes if item.name == node), ())


class JobRunner:
    def __init__(self, environment: Environment, job: records.JobStarted) -> None:
        self._environment = environment
        self._driver = environment.driver
        self._job = job
        self._node = job.node
        self._maintenance = environment.recorder.state.maintenances[job.node]
        self._target = environment.get_bundle(job.release)
        self._platform = environment.get_bundle(job.reboot.release) if job.reboot else self._target
        transition = Transition("upgrade", self._target, self._platform)
        self._actions = NodeActions(environment, transition, job.node)

    async def run(self) -> None:
        """Raises BlockedError. An unreachable node stays in maintenance once an action was sent."""
        await self._environment.recorder.commit()
        try:
            if self._maintenance.failure:
                raise BlockedError(*self._maintenance.failure)
            await self._change()
        except BlockedError as error:
            if self._maintenance.has_actions:
                await self._actions.call(lambda: self._environment.nodes.get_status(self._node))
                await self._actions.cancel_pending()
                blockers = error.blockers
            else:  # The host returns to service, so the `before_host` hooks must be reversed.
                blockers = (*error.blockers, *await self._run_hooks("after_host"))
            await self._record_failure(blockers)
            await end_job(self._environment, self._node, "abandoned")
            raise BlockedError(*blockers) from None
        await self._actions.call(lambda: self._driver.uncordon(self._node, FAILURE_CORDON_OWNER))
        await end_job(self._environment, self._node, "completed")

    async def _change(self) -> None:
        job, is_gated = self._job, self._job.kind != "switch"
        if (pending := self._maintenance.pending) and pending.action == "reboot":
            await self._apply("reboot")  # Until then the node answers no other call.
        if job.runs_guests or job.kind == "reboot":
            await self._actions.call(lambda: self._driver.cordon(self._node, CORDON_OWNER))
        if not self._maintenance.has_actions:
            if job.kind == "reboot" and await self._has_platform():
                return
            await self._prepare()
        if not await self._actions.find_replacing_bundle():
            await self._stage(self._target)
        if job.kind == "reboot":
            await self._reboot()
        await (self._apply("rejoin") if job.kind == "rejoin" else self._switch())
        if is_gated:
            await self._pass_gate()
        if job.kind != "reboot":
            await self._has_platform()
        if blockers := await self._run_hooks("after_host"):
            raise BlockedError(*blockers)

    async def _has_platform(self) -> bool:
        """Verify whether a reboot that was only inferred is needless, which ends it.

        The node may have lost no more than its state directory, or have been deployed again.
        """
        reboot = self._job.reboot
        if reboot is None or reboot.is_undo or not reboot.is_automatic:
            return False
        await self._stage(self._platform)
        return (await self._actions.apply("verify", self._job.release)).state == "succeeded"

    async def _prepare(self) -> None:
        if blockers := await self._run_hooks("before_host"):
            raise BlockedError(*blockers)
        if self._job.kind == "reboot":
            if self._job.runs_guests:
                await empty_host(self._environment, self._node, CORDON_OWNER)
                await gates.renew_baseline(self._environment, self._node)
            await self._actions.prepare_reboot()
        elif self._job.runs_guests:
            guests = await list_guests(self._environment, self._node)
            if blockers := find_handoff_blockers(self._node, guests):
                raise BlockedError(*blockers)

    async def _stage(self, bundle: Bundle) -> None:
        await self._actions.call(lambda: self._environment.nodes.stage(self._node, bundle))

    async def _reboot(self) -> None:
        is_undo = self._job.reboot is not None and self._job.reboot.is_undo
        await self._stage(self._platform)
        await self._apply("undo" if is_undo else "install")
        await self._apply("reboot")
        await self._apply("verify_undo" if is_undo else "verify")

    async def _switch(self) -> None:
        """After a reboot only if the node has lost its state directory in it."""
        status = await self._actions.call(lambda: self._environment.nodes.get_status(self._node))
        if self._job.kind != "reboot" or set(status.selected.values()) != {self._job.release}:
            await self._apply("switch")

    async def _apply(self, action: records.NodeAction) -> None:
        outcome = await self._actions.apply(action, self._job.release)
        if outcome.state != "succeeded":
            subject = f"{self._node}/{outcome.component}" if outcome.component else self._node
            detail = f"{action} for release {self._job.release} {outcome.state}: {outcome.detail}"
            raise BlockedError(Blocker("step_failed", subject, detail))

    async def _pass_gate(self) -> None:
        environment, node = self._environment, self._node
        checks: list[gates.Check] = [
            lambda: gates.check_versions(environment, node, self._target.manifest),
            lambda: gates.check_members(environment, node),
            lambda: self._driver.check_node(node, self._maintenance.baseline),
            lambda: self._run_hooks("check_host"),
            self._check_registered,
        ]
        timeout_s = gates.compute_boot_timeout_s(self._target.manifest, self._job.role)
        if blockers := await gates.run_gate(environment, node, checks, timeout_s):
            raise BlockedError(*blockers)

    async def _check_registered(self) -> list[Blocker]:
        if any(node.name == self._node for node in await self._driver.list_nodes()):
            return []
        return [Blocker("step_failed", self._node, "none of its processes has registered")]

    async def _run_hooks(self, kind: HookKind) -> list[Blocker]:
        if not self._job.runs_guests or self._job.kind == "switch":
            return []
        return await self._environment.run_hooks(kind, self._node, self._job.release)

    async def _record_failure(self, blockers: tuple[Blocker, ...]) -> None:
        """A recorded failure is shown, and ends the automatic attempts."""
        has_changed = self._maintenance.has_actions
        has_failed = has_changed or any(item.reason == "step_failed" for item in blockers)
        if self._job.kind == "switch" or not has_failed:
            return
        await self._environment.recorder.record(records.NodeFailed(self._node, blockers))
        if has_changed and self._job.runs_guests:
            await self._actions.call(lambda: self._driver.cordon(self._node, FAILURE_CORDON_OWNER))


async def end_job(environment: Environment, node: str, result: records.MaintenanceResult) -> None:
    await call_with_retry(lambda: environment.driver.uncordon(node, CORDON_OWNER))
    await environment.recorder.record(records.MaintenanceEnded(node, result))
