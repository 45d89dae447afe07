"""Takes one node from its cordon to its uncordon.

    switch          cordon, switch, gate, uncordon
    partial_drain   cordon, migrate the guests without handoff, switch, gate, uncordon
    reboot          cordon, migrate all guests, install, reboot, verify, gate, uncordon

`run` starts from the top each time and skips the actions that the journal shows as done, so it also
adopts a node after a crash. A node whose upgrade fails or is rolled back is restored, and stays
cordoned where no restore is possible. Every exit is `_end`, which runs the `after_host` hooks.
"""

import asyncio
from typing import Literal, NoReturn, Protocol

from hitless.orchestrator.control.actions import DRAIN_SCOPES
from hitless.orchestrator.control.observations import Failure
from hitless.orchestrator.control.pauses import get_subject_node
from hitless.orchestrator.control.reporting import find_rollback_boundary
from hitless.orchestrator.driver import BlockedError, Blocker
from hitless.orchestrator.model import records
from hitless.orchestrator.model.drain_protocol import DrainScope
from hitless.orchestrator.model.hooks import HookKind
from hitless.orchestrator.model.state import Operation
from hitless.orchestrator.model.transition import Transition
from hitless.orchestrator.planning.drain.guests import find_guest_blocker, list_guests
from hitless.orchestrator.planning.replacement import has_same_platform
from hitless.orchestrator.planning.survey import is_reboot_postponed
from hitless.orchestrator.runtime import gates
from hitless.orchestrator.runtime.actions import NodeActions
from hitless.orchestrator.runtime.drain_support import DrainSupport
from hitless.orchestrator.runtime.environment import Environment
from hitless.orchestrator.runtime.jobs.runner import FAILURE_CORDON_OWNER
from hitless.placement.model import Host
from hitless.protocol.bundle import Bundle
from hitless.rpc.tasks import run_concurrently

CORDON_OWNER = "upgrade"
_MAX_REACHABILITY_AGE_S = 1.0
_DEACTIVATION_POLL_INTERVAL_S = 60.0


class Reporter(Protocol):
    """Receives what a decision needs to know before the maintenance returns."""

    def report_failure(self, failure: Failure) -> None: ...

    def report_reservation(self, host: str) -> None:
        """The drain of `host` has reserved its destinations, or has failed to."""


class _NodeFailedError(BlockedError):
    """The change itself is at fault, so waiting does not help."""


class _AbandonedError(BlockedError):
    """The node is intact, and leaves maintenance without the change. It may have no blockers."""


def _can_hand_off(host: Host | None) -> bool:
    return host is not None and not host.incoming and all(guest.handoff for guest in host.guests)


class NodeMaintenance:
    def __init__(
        self,
        environment: Environment,
        operation: Operation,
        transition: Transition,
        node: str,
        drains: DrainSupport,
        reporter: Reporter,
    ) -> None:
        self.actions = NodeActions(environment, transition, node)
        self._environment = environment
        self._driver = environment.driver
        self._nodes = environment.nodes
        self._recorder = environment.recorder
        self._operation = operation
        self._transition = transition
        self._drains = drains
        self._reporter = reporter
        self._node = node
        self._maintenance = self._recorder.state.maintenances[node]
        self._start = self._maintenance.start
        self._scope = DRAIN_SCOPES.get(self._start.strategy) if self._start.runs_guests else None
        # Nodes without guests keep their traffic during a switch, so that the gate tests it.
        self._needs_cordon = self._start.runs_guests or self._start.strategy == "reboot"
        self._may_have_run_hooks = False

    async def run(self, *, is_adopted: bool) -> records.MaintenanceResult:
        """Raises BlockedError, and leaves the node in maintenance, if its state is not safe."""
        await self._recorder.commit()
        maintenance = self._maintenance
        if is_adopted and not await self._is_registered():
            return await self._end("abandoned")
        self._may_have_run_hooks = is_adopted
        if self._is_withdrawn() and not maintenance.has_actions:
            if await self._may_have_rebooted() and (
                blockers := await gates.check_unknown_host(self._environment, self._node)
            ):
                raise BlockedError(*blockers)
            return await self._end("abandoned")
        if self._is_superseded():
            return await self._take_over()
        if (maintenance.failure or maintenance.harm) and (old := await self._find_restore_target()):
            if not maintenance.failure:
                await self._record_baseline()  # Tenants have changed the guests since the switch.
                self._recorder.submit(records.NodeFailed(self._node, maintenance.harm))
            return await self._restore(old, is_adopted=True)
        if is_adopted:
            await self._require_resume()
        try:
            await self._change(is_adopted=is_adopted)
        except _AbandonedError as error:
            self._reporter.report_failure(Failure(error.blockers))
            await self.actions.cancel_pending()
            return await self._end("abandoned")
        except _NodeFailedError as error:
            return await self._handle_failure(error.blockers)
        return await self._end("completed")

    async def _handle_failure(self, blockers: tuple[Blocker, ...]) -> records.MaintenanceResult:
        if not self._operation.rules.restores_failed_node:
            await self._fail_in_maintenance(blockers)
        if old := await self._find_restore_target():
            self._recorder.submit(records.NodeFailed(self._node, blockers))
        self._reporter.report_failure(Failure(blockers, needs_operator=True))
        await self._recorder.commit()
        await self.actions.call(lambda: self._driver.set_preferred(()))
        if old is None:
            await self._fail_in_maintenance(blockers)
        return await self._restore(old, is_adopted=False)

    async def _require_resume(self) -> None:
        """A new leader must not change a node whose failure has caused the current pause."""
        pause, node = self._operation.pause, self._node
        blockers = [
            item
            for item in (pause.blockers if pause else ())
            if (item.reason, get_subject_node(item)) == ("step_failed", node)
        ]
        if blockers and not await self.actions.has_any_started():
            raise BlockedError(*blockers)

    def _is_withdrawn(self) -> bool:
        """Whether the node is deferred, its reboot is postponed, or the release does harm."""
        return (
            self._node in self._recorder.state.deferred_hosts
            or self._is_reboot_postponed()
            or self._operation.soaks.has_harm
        )

    def _is_reboot_postponed(self) -> bool:
        reboot = self._recorder.state.pending_reboots.get(self._node)
        return self._start.strategy == "reboot" and is_reboot_postponed(self._transition, reboot)

    async def _is_registered(self) -> bool:
        nodes = await self.actions.call(self._driver.list_nodes)
        return any(node.name == self._node for node in nodes)

    async def _change(self, *, is_adopted: bool) -> None:
        target = self._transition.target
        blockers: tuple[Blocker, ...] | None
        if self._scope or self._environment.hooks:  # A drain or a hook can take long.
            await self._isolate(is_adopted=is_adopted)
            blockers = await self._check_reachable()
        else:
            loop = asyncio.get_running_loop()
            stale_at = loop.time() + _MAX_REACHABILITY_AGE_S
            _, blockers = await run_concurrently(
                self._isolate(is_adopted=is_adopted), self._check_reachable()
            )
            if not blockers and loop.time() > stale_at:  # The cordon may wait out a failover.
                blockers = await self._check_reachable()
        if blockers:
            raise _AbandonedError(*blockers)
        if self._start.strategy == "reboot":
            if not self._maintenance.has_actions:
                await self.actions.prepare_reboot()
                await self._drains.wait_until_running()
            if await self._has_booted_platform():
                await self._verify_boot(target)
            else:
                await self._install(target, needs_reboot=True)
        else:
            await self._switch("switch", target)
        await self._pass_gate(target)

    async def _isolate(self, *, is_adopted: bool) -> None:
        cordoned_host = await self._cordon(is_adopted=is_adopted)
        if self._start.runs_guests and not await self.actions.has_any_started():
            await self._evacuate(cordoned_host)

    async def _cordon(self, *, is_adopted: bool) -> Host | None:
        scope = self._scope
        try:
            if scope and not is_adopted:
                planner = self._drains.planner
                if not await self.actions.call(lambda: planner.reserve(self._node, scope)):
                    raise _AbandonedError
            elif self._needs_cordon:
                return await self.actions.call(
                    lambda: self._driver.cordon(self._node, CORDON_OWNER)
                )
            return None
        except BlockedError as error:
            raise (error if is_adopted else _AbandonedError(*error.blockers)) from None
        finally:
            self._reporter.report_reservation(self._node)

    async def _evacuate(self, cordoned_host: Host | None) -> None:
        node, scope = self._node, self._scope
        self._may_have_run_hooks = True
        if blockers := await self._run_hooks("before_host"):
            raise _AbandonedError(*blockers)
        if scope is None:
            # Guests can arrive until the cordon. The next survey then chooses a partial drain.
            if not _can_hand_off(cordoned_host) and not _can_hand_off(
                await self.actions.call(lambda: self._driver.get_host(node))
            ):
                raise _AbandonedError
            return
        try:
            is_drained = await self.actions.call(lambda: self._drains.planner.drain(node, scope))
        except BlockedError as error:
            raise _AbandonedError(*error.blockers) from None
        if not is_drained:
            raise _AbandonedError
        await self._drains.wait_until_running()
        if scope == "all_guests":
            await gates.renew_baseline(self._environment, node)

    async def _check_reachable(self) -> tuple[Blocker, ...]:
        """Once an action is sent, an unreachable node stays in maintenance and holds its slot."""
        try:
            if self.actions.is_first_action_unsent:
                await self.actions.call(lambda: self._nodes.get_status(self._node))
        except BlockedError as error:
            return error.blockers
        return ()

    def _list_same_platform_releases(self) -> list[str]:
        """Return the replaced releases whose install and reboot count for the upgrade's target."""
        transition = self._transition
        return [
            bundle.manifest.release
            for bundle in transition.replaced
            if transition.direction == "upgrade" and has_same_platform(transition.new, bundle)
        ]

    def _has_installed_platform(self) -> bool:
        """Whether an install that a replaced upgrade left running has served for the target."""
        releases, pending = self._list_same_platform_releases(), self._maintenance.pending
        # The intent of the target's reboot removes that install from `succeeded`.
        actions = self._maintenance.succeeded | (
            {(pending.action, pending.release)} if pending else set()
        )
        has_rebooted = ("reboot", self._transition.new.manifest.release) in actions
        return any(has_rebooted or ("install", release) in actions for release in releases)

    async def _has_booted_platform(self) -> bool:
        """Whether this maintenance has booted the target's platform for a replaced release."""
        releases, pending = self._list_same_platform_releases(), self._maintenance.pending
        if pending and pending.release in releases:
            await self.actions.cancel_pending()
        return any(("reboot", release) in self._maintenance.succeeded for release in releases)

    def _has_old_platform(self, bundle: Bundle) -> bool:
        if bundle is self._transition.new:
            return False
        return bundle is self._transition.old or not bundle.manifest.requires_reboot(self._node)

    async def _undo_installs(self) -> None:
        """Run the undo command of each platform that the node has installed, newest first."""
        transition = self._transition
        replaced = {bundle.manifest.release: bundle for bundle in transition.replaced}
        releases = self._recorder.state.installed_releases.get(self._node, [])
        undone: list[Bundle] = []
        for bundle in [replaced.get(name, transition.new) for name in releases[::-1]] or [
            transition.new
        ]:
            if not any(has_same_platform(bundle, other) for other in undone):
                undone.append(bundle)
                # The undo of the newer release is journaled under the release that it restores.
                is_newer = has_same_platform(bundle, transition.new)
                await self._apply("undo", transition.old if is_newer else bundle)

    async def _install(self, bundle: Bundle, *, needs_reboot: bool) -> None:
        if self._has_old_platform(bundle):
            if (
                "verify_undo",
                self._transition.old.manifest.release,
            ) not in self._maintenance.succeeded:
                await self._undo_installs()
        elif bundle is not self._transition.new:  # A restore to a replaced release.
            await self._apply("undo", self._transition.old)
            await self._apply("install", bundle)
        elif self._has_installed_platform():
            await self.actions.call(lambda: self._nodes.stage(self._node, bundle))
        else:
            await self._apply("install", bundle)
        if needs_reboot:
            await self._apply("reboot", bundle)
        await self._verify_boot(bundle)

    async def _verify_boot(self, bundle: Bundle) -> None:
        if self._has_old_platform(bundle):
            await self._apply("verify_undo", self._transition.old)
        else:
            await self._apply("verify", bundle)
        # A node that lost its state directory in the reboot starts its initial release.
        status = await self.actions.call(lambda: self._nodes.get_status(self._node))
        if set(status.selected.values()) - {bundle.manifest.release}:
            await self.actions.call(lambda: self._nodes.stage(self._node, bundle))
            await self._apply("switch", bundle, is_repeated=True)

    async def _switch(self, action: Literal["switch", "restore"], bundle: Bundle) -> None:
        """A node can return with an old disk after its switch, or be restored in part."""
        is_repeated = False
        if (action, bundle.manifest.release) in self._maintenance.succeeded:
            status = await self.actions.call(lambda: self._nodes.get_status(self._node))
            excluded = self.actions.excluded_components
            is_repeated = not gates.has_selected(status, bundle.manifest, excluded)
        await self._apply(action, bundle, is_repeated=is_repeated)

    async def _apply(
        self, action: records.NodeAction, bundle: Bundle, *, is_repeated: bool = False
    ) -> None:
        release = bundle.manifest.release
        outcome = await self.actions.apply(action, release, is_repeated=is_repeated)
        subject = f"{self._node}/{outcome.component}" if outcome.component else self._node
        if outcome.state == "unresponsive":
            raise _AbandonedError(Blocker("member_unreachable", subject, outcome.detail))
        if outcome.state != "succeeded":
            detail = f"{action} for release {release} {outcome.state}: {outcome.detail}"
            raise _NodeFailedError(Blocker("step_failed", subject, detail))

    def _list_node_checks(self, bundle: Bundle) -> list[gates.Check]:
        checks: list[gates.Check] = [
            lambda: self._driver.check_node(self._node, self._maintenance.baseline)
        ]
        if self._environment.hooks:
            checks.append(lambda: self._run_hooks("check_host", bundle))
        return checks

    async def _pass_gate(self, bundle: Bundle, *, is_superseded: bool = False) -> None:
        """With `is_superseded`, the rollback may have yet to repair the API and other members."""
        environment, node = self._environment, self._node
        has_rebooted = self._start.strategy == "reboot"
        is_tolerant = self._operation.rules.tolerates_source_failures
        excluded = self.actions.excluded_components
        checks: list[gates.Check] = [
            lambda: gates.check_versions(environment, node, bundle.manifest, excluded),
            *self._list_node_checks(bundle),
        ]
        if not is_superseded:
            checks.append(self._driver.check_cloud)
            if has_rebooted:
                checks.append(lambda: gates.check_members(environment, node))
            if has_rebooted and excluded and not is_tolerant:
                checks.append(lambda: gates.check_serving(environment, node, excluded))
        timeout_s = gates.SWITCH_GATE_TIMEOUT_S
        if has_rebooted:
            timeout_s = gates.compute_boot_timeout_s(bundle.manifest, self._start.role)
        known_blockers = self._start.known_blockers if is_tolerant else ()
        if is_superseded:
            known_blockers = self._maintenance.failure

        async def run_gate() -> list[Blocker]:
            blockers = await gates.run_gate(environment, node, checks, timeout_s, known_blockers)
            if known_blockers and not blockers:  # No earlier failure excuses a wrong version.
                blockers = await gates.run_gate(environment, node, checks[:1], timeout_s)
            return blockers

        blockers = await run_gate()
        manifests = [item.manifest for item in self._transition.list_bundles()]
        if blockers and await gates.wait_for_exits(environment, node, blockers, manifests):
            blockers = await run_gate()
        foreign = [item for item in blockers if gates.names_other_node(item, node)]
        blockers = [item for item in blockers if item not in foreign]
        if foreign and not blockers:
            # A guest's own firewall looks like its host's fault, so a resume must get past that.
            # A host's guests stay the evidence for it, and wait for the node that drops them.
            if not self._start.runs_guests:
                await self._fail_in_maintenance(tuple(foreign))
            raise BlockedError(*foreign)
        if blockers:
            # A process that runs and is unreachable proves nothing about the release, and a host
            # cannot break the API. Such a gate is repeated once the cause is gone.
            causes = [
                item
                for item in blockers
                if item.reason == "member_unreachable"
                or (item.reason == "api_unhealthy" and self._start.runs_guests)
            ]
            if causes and not await self.actions.call(checks[0]):
                raise BlockedError(*causes)
            raise _NodeFailedError(*[item for item in blockers if item not in causes] or blockers)

    async def _run_hooks(self, kind: HookKind, bundle: Bundle | None = None) -> list[Blocker]:
        if not self._start.runs_guests:
            return []
        release = (bundle or self._transition.target).manifest.release
        return await self._environment.run_hooks(kind, self._node, release)

    async def _find_restore_target(self) -> Bundle | None:
        """Return None once the old release cannot register, or must not run again."""
        if find_rollback_boundary(self._operation):
            return None
        floor = (await self.actions.call(self._driver.get_version)).floor
        return self._select_restored_bundle(floor)

    async def _take_over(self) -> records.MaintenanceResult:
        """End the maintenance of an upgrade that this rollback has replaced."""
        recorder = self._recorder
        await self.actions.cancel_pending()
        if not self._maintenance.has_actions:
            if not await self._may_have_rebooted():
                return await self._end("abandoned")
            await self._drains.wait_until_running()
        if self._start.runs_guests and not await self._find_restore_target():
            # The host may have failed its gate, so it stays cordoned until the floor is lowered.
            while "deactivate" not in self._operation.finished_steps:
                await recorder.wait_for_change(recorder.revision, _DEACTIVATION_POLL_INTERVAL_S)
        if (old := await self._find_restore_target()) is None:
            return await self._end("abandoned")  # Its role's step restores it, with a gate.
        if not self._has_begun_restore(old):
            await self._record_known_failures()
        return await self._restore(old, is_adopted=True)

    async def _may_have_rebooted(self) -> bool:
        """Whether the host is drained, and a restored journal may lack its actions."""
        platform = self._recorder.state.platforms.get(self._node)
        if (self._start.strategy, platform) != ("reboot", "changing"):
            return False
        host = await self.actions.call(lambda: self._driver.get_host(self._node))
        return host is not None and not host.guests

    async def _record_known_failures(self) -> None:
        """As for any node of a rollback, a check that fails before its restore is excused."""
        await self._record_baseline()
        checks = self._list_node_checks(self._transition.new)
        blockers = await gates.run_gate(self._environment, self._node, checks, timeout_s=0)
        failure = tuple(dict.fromkeys((*self._maintenance.failure, *blockers)))
        if failure != self._maintenance.failure:
            self._recorder.submit(records.NodeFailed(self._node, failure))

    def _has_begun_restore(self, old: Bundle) -> bool:
        return any(release == old.manifest.release for _, release in self._maintenance.succeeded)

    def _is_superseded(self) -> bool:
        return self._maintenance.operation_id != self._operation.operation_id

    async def _restore(self, old: Bundle, *, is_adopted: bool) -> records.MaintenanceResult:
        await self.actions.cancel_pending()
        try:
            if self._needs_cordon:
                await self.actions.call(lambda: self._driver.cordon(self._node, CORDON_OWNER))
            # The host may be in service: it is a harmed one, or its `after_host` hooks have run.
            needs_hooks = is_adopted and not self._has_begun_restore(old)
            if needs_hooks and (blockers := await self._run_hooks("before_host", old)):
                # The harm itself may fail the hook, and must not keep guests on its release.
                if not self._maintenance.harm or self._start.strategy == "reboot":
                    raise BlockedError(*blockers)
                self._reporter.report_failure(Failure(tuple(blockers)))
            await self.actions.call(lambda: self._nodes.stage(self._node, old))
            await self._restore_release(old)
            await self._pass_gate(old, is_superseded=self._is_superseded())
        except _NodeFailedError as error:
            await self._fail_in_maintenance(error.blockers)
        return await self._end("restored", old)

    async def _restore_release(self, old: Bundle) -> None:
        maintenance, platform = self._maintenance, self._recorder.state.platforms.get(self._node)
        if self._is_superseded() and self._is_reboot_postponed() and platform == "new":
            if self._scope:
                await self.actions.call(lambda: self._drains.planner.release(self._node))
                await self._drain_again("guests_without_handoff")
            await self._switch("restore", old)
        elif self._start.strategy == "reboot":
            await self._drain_again(self._scope)
            booted_new = ("reboot", self._transition.new.manifest.release)
            needs_reboot = booted_new in maintenance.succeeded or maintenance.is_reversed
            needs_reboot |= not maintenance.has_actions  # A restore of the journal has lost them.
            await self._install(old, needs_reboot=needs_reboot)
        else:
            if maintenance.harm:
                await self._drain_again(self._scope)
            await self._switch("restore", old)

    def _select_restored_bundle(self, floor: str) -> Bundle | None:
        """Return the node's previous release: nodes that depend on it may run that one too."""
        start, bundles = self._start, self._transition.list_bundles()[:-1]
        if all(bundle.manifest.release != floor for bundle in bundles):
            return None
        releases = [floor, self._recorder.state.completed_releases.get((start.node, start.role))]
        if self._is_superseded() and start.runs_guests:  # The rollback would change it again.
            releases = [floor]
        return next(bundle for bundle in reversed(bundles) if bundle.manifest.release in releases)

    async def _drain_again(self, scope: DrainScope | None) -> None:
        """A crash between the uncordon and its record may have let guests onto the host."""
        node = self._node
        if scope is None:
            return
        host = await self.actions.call(lambda: self._driver.get_host(node))
        if not (host and (host.guests or host.incoming)):
            return  # A drain would wait for the end of the pause that the failure has caused.
        if await self.actions.call(lambda: self._drains.planner.drain(node, scope)):
            if scope == "all_guests":
                await gates.renew_baseline(self._environment, node)
            return
        host = await self.actions.call(lambda: self._driver.get_host(node)) or host
        ratio = self._operation.policy.max_throttle_ratios.get(host.pool, 0)
        causes = (find_guest_blocker(guest, host, ratio) for guest in list_guests(host, scope))
        shortage = Blocker("insufficient_capacity", node, "cannot be emptied again")
        raise BlockedError(*list(filter(None, causes)) or [shortage])

    async def _fail_in_maintenance(self, blockers: tuple[Blocker, ...]) -> NoReturn:
        """No restore is possible or would help. A resume accepts the guests as they are now."""
        self._reporter.report_failure(Failure(blockers, needs_operator=True))
        await self._record_baseline()
        raise BlockedError(*blockers)

    async def _record_baseline(self) -> None:
        baseline = await self.actions.call(lambda: self._driver.record_baseline(self._node))
        self._recorder.submit(records.BaselineRecorded(self._node, baseline))

    async def _end(
        self, result: records.MaintenanceResult, bundle: Bundle | None = None
    ) -> records.MaintenanceResult:
        """`bundle` is the release that the hooks get, by default the target."""
        node = self._node
        if self._may_have_run_hooks and (blockers := await self._run_hooks("after_host", bundle)):
            if result != "abandoned" or node not in self._recorder.state.deferred_hosts:
                raise BlockedError(*blockers)
            self._reporter.report_failure(Failure(tuple(blockers)))  # It must give up its slot.
        if result == "completed" and node in self._recorder.state.job_failures:
            await self.actions.call(lambda: self._driver.uncordon(node, FAILURE_CORDON_OWNER))
        if self._needs_cordon:  # Also of a removed node, which may rejoin.
            pause = self._operation.pause
            is_preferred = result == "completed" and not (pause and pause.needs_resume)
            preferred = is_preferred if self._start.runs_guests else None
            await self.actions.call(
                lambda: self._driver.uncordon(node, CORDON_OWNER, preferred=preferred)
            )
        if self._scope:
            await self.actions.call(lambda: self._drains.planner.release(node))
        self._recorder.submit(records.MaintenanceEnded(node, result))
        return result
