"""Rebuilds an upgrade from the cloud's state when the journal lacks it, as after a restore.

Every step compares the cloud with its target, so the adopted upgrade needs no progress. It starts
paused, because only the operator knows whether the cloud was on its way up or back.
"""

import asyncio
import dataclasses
import logging
from collections.abc import Collection

from msgspec.structs import replace

from hitless.orchestrator.driver import BlockedError, Blocker, RecoveredState
from hitless.orchestrator.model import records
from hitless.orchestrator.model.cordons import (
    UPGRADE_OWNER,
)
from hitless.orchestrator.model.formats import JOURNAL_FORMAT_VERSION
from hitless.orchestrator.model.plan import Plan, PlanStep
from hitless.orchestrator.model.policy import Policy
from hitless.orchestrator.model.status import Status, describe_blockers
from hitless.orchestrator.planning.planner import build_plan
from hitless.orchestrator.runtime.bundles import BundleCatalog, build_local_bundle
from hitless.orchestrator.runtime.calls import call_with_retry, map_concurrently
from hitless.orchestrator.runtime.environment import Environment, RefusedError, Transition
from hitless.orchestrator.runtime.jobs.rules import have_only_joined, select_later_members
from hitless.orchestrator.runtime.recovery import lost_upgrade
from hitless.orchestrator.runtime.recovery.lost_cordons import remove_lost_cordons
from hitless.orchestrator.runtime.recovery.lost_upgrade import LostUpgrade
from hitless.orchestrator.runtime.recovery.restored_reboots import (
    list_postponed_undos,
    list_reverted_hosts,
    reconcile_reboots,
)
from hitless.orchestrator.runtime.survey import (
    Survey,
    find_remaining_nodes,
    list_hosts,
    survey_nodes,
)
from hitless.protocol.bundle import Bundle
from hitless.protocol.installation import COMPONENT, LOCAL_DIGEST, is_hitless_release
from hitless.protocol.node_api import StaleEpochError

_RETRY_INTERVAL_S = 5.0
_STALE_DRIVER_DETAIL = (
    "; the driver's state is outdated too, and no node has a copy, so any schema step may have run"
    " unrecorded: `resume` or `finalize` runs it again, and `rollback` does not undo it"
)
# The database has replaced a lost one, so a later restore must not take its state for current.
_STALE_DRIVER_RECORD = records.DriverStateRestored("initial_release")
_log = logging.getLogger(__name__)


class UpgradeRecovery:
    def __init__(
        self, environment: Environment, bundles: BundleCatalog, command_lock: asyncio.Lock
    ) -> None:
        self._blocker: Blocker | None = None  # An unrecorded upgrade that is not adopted yet.
        self._recovered: RecoveredState | None = None
        self._has_ended = False
        self._environment = environment
        self._driver = environment.driver
        self._recorder = environment.recorder
        self._state = environment.recorder.state
        self._bundles = bundles
        self._command_lock = command_lock

    async def run(self) -> None:
        """Return once the journal has an unfinished operation, or the cloud is in none."""
        if not self._needs_driver_recovery():
            await self._driver.watch_state(self._is_driver_state_complete)
        blockers: list[Blocker] = []
        while not self._state.get_unfinished_operation():
            finding = None
            try:
                if not await self._are_unreachable(blockers):
                    async with self._command_lock:
                        blockers = await self._recover_driver()
                if blockers and self._state.is_restored:
                    raise BlockedError(*blockers)
                if upgrade := await self._find_upgrade():
                    finding = Blocker("journal_restored", "journal", upgrade.describe())
                    self._blocker = self._blocker or finding
                    if blockers:  # Only those nodes may know which of its steps have run.
                        raise BlockedError(*blockers)
                async with self._command_lock:
                    if not self._state.get_unfinished_operation():
                        await self._recover(upgrade)
                if not blockers:
                    break
            except StaleEpochError:
                raise
            except Exception as error:  # It must not end a leader, whose successor would fail too.
                if not isinstance(error, ConnectionError | BlockedError | RefusedError):
                    _log.exception("the comparison of the cloud with the journal failed")
                if finding:
                    detail = f"{finding.detail}; it cannot be adopted yet: {error}"
                    self._blocker = replace(finding, detail=detail)
                elif self._state.is_restored:
                    detail = f"is restored, and cannot be compared with the cloud yet: {error}"
                    self._blocker = Blocker("journal_restored", "journal", detail)
            await asyncio.sleep(_RETRY_INTERVAL_S)
        self._blocker, self._has_ended = None, True
        await self._driver.watch_state(self._is_driver_state_complete)

    async def require_examined(self) -> None:
        """A new upgrade would bypass the checks against one that the restore has discarded.

        Call it with the command lock.
        """
        if not (self._has_ended or self._state.is_restored):
            await self._recover_driver()  # A node may have answered since the latest attempt.
        if not self._state.is_restored:
            return
        if self._blocker:
            raise BlockedError(self._blocker)
        raise ConnectionError("the leader is comparing the cloud with the restored journal")

    def add_to_status(self, status: Status) -> Status:
        if self._blocker is None or self._state.get_unfinished_operation():
            return status
        blockers = (*describe_blockers([self._blocker]), *status.blockers)
        return Status(
            "paused",
            status.sequence,
            status.epoch,
            status.time,
            status.version,
            blockers,
            next_command="hitless release list",
        )

    def _needs_driver_recovery(self) -> bool:
        state = self._state
        return not state.get_unfinished_operation() and (
            state.is_restored or not state.cloud_release
        )

    def _is_driver_state_complete(self) -> bool:
        """A self-upgrade may return to a version that would not keep the nodes' copies current."""
        operation = self._state.get_unfinished_operation()
        is_self = operation is not None and is_hitless_release(operation.newer_release)
        return self._state.has_complete_driver_state and not is_self

    async def _are_unreachable(self, blockers: list[Blocker]) -> bool:
        """Whether all still hold. The timeouts of a hung node must not delay commands."""

        async def get_status(node: str) -> None:
            await call_with_retry(lambda: self._environment.nodes.get_status(node), node, 0)

        nodes = {item.subject for item in blockers}
        if not nodes or nodes & (self._state.deferred_hosts | self._state.removed_nodes):
            return False
        return not (await map_concurrently(get_status, nodes))[0]

    async def _recover_driver(self) -> list[Blocker]:
        """Return a blocker for each node that may know more than the driver."""
        state = self._state
        if not self._needs_driver_recovery():
            return []
        # A journal without any upgrade may be in a database that has replaced a lost one.
        is_outdated = state.has_stale_driver_state or not state.is_restored
        recovered = self._recovered = await self._driver.recover_state(is_outdated=is_outdated)
        if recovered is None:
            return []
        if recovered.is_complete and not state.is_restored:  # The nodes know an upgrade.
            self._recorder.submit(records.JournalRestored())
            await self._recorder.record(_STALE_DRIVER_RECORD)
        return [item for item in recovered.blockers if item.subject not in state.deferred_hosts]

    def _is_driver_state_stale(self) -> bool:
        if self._recovered is None:
            return self._state.has_stale_driver_state
        return not self._recovered.is_complete

    async def _find_upgrade(self) -> LostUpgrade | None:
        state, discarded = self._state, self._state.discarded_operation
        is_self = discarded is not None and is_hitless_release(discarded.newer_release)
        version = await self._driver.get_version()
        members = await self._driver.list_members()
        later = select_later_members(state, self._bundles, version.contracted, members)
        running = {member.release for member in later}
        is_settled = version.cap == version.contracted == state.cloud_release
        if is_settled and have_only_joined(state, later, members):
            running = set()  # The scan reports those nodes.
        stored = self._bundles.list_stored()
        unjournaled = lost_upgrade.list_unjournaled_releases(state, stored, version.contracted)
        unjournaled += self._recovered.started_releases if self._recovered else ()
        releases = [bundle.manifest.release for bundle in stored]
        order = self._recovered.release_order if self._recovered else ()
        if {*running, *unjournaled} <= set(order):  # Otherwise any of them may be the latest.
            releases = [*(release for release in releases if release not in order), *order]
        upgrade = lost_upgrade.infer_cloud_upgrade(
            version, None if is_self else discarded, running, unjournaled, releases
        )
        if upgrade and upgrade.operation and version.floor != version.contracted:
            survey = await survey_nodes(self._environment, node_retry_s=0)
            if lost_upgrade.have_nodes_returned(survey, upgrade.old):
                return dataclasses.replace(upgrade, is_rollback=True, is_urgent=True)
        if not upgrade and self._recovered and self._recovered.has_unfinished_contract:
            upgrade = lost_upgrade.infer_contracted_upgrade(self._environment, version.contracted)
        environment = self._environment.self_environment
        if upgrade or not (state.is_restored and environment):
            return upgrade
        statuses = (await survey_nodes(environment, node_retry_s=0)).statuses.values()
        installed = {status.selected[COMPONENT] for status in statuses}
        upgrade = lost_upgrade.infer_self_upgrade(installed, discarded if is_self else None)
        if upgrade and upgrade.operation is None:  # Versions also differ after a manual install.
            has_bundle = upgrade.new in self._bundles
            sources = self._bundles[upgrade.new].manifest.upgrades_from if has_bundle else ()
            return upgrade if upgrade.old in sources else None
        return upgrade

    async def _recover(self, upgrade: LostUpgrade | None) -> None:
        state, submit = self._state, self._recorder.submit
        if state.is_restored:
            contracted = (await self._driver.get_version()).contracted
            releases = (*upgrade.replaced, upgrade.new) if upgrade else ()
            await reconcile_reboots(self._environment, contracted, releases)
        if upgrade:
            await self._adopt_upgrade(upgrade)
        elif state.is_restored:
            await remove_lost_cordons(self._environment)
            await self._driver.stop_evidence()
            survey = await survey_nodes(self._environment, node_retry_s=0)
            digest = lost_upgrade.find_running_digest(survey, contracted) or ""
            if state.discarded_operation:  # Its end has cleared these.
                for node in sorted(state.deferred_hosts):
                    submit(records.HostDeferred(node, False))
            submit(records.RecoveryEnded(contracted, digest))
        await self._recorder.commit()

    async def _adopt_upgrade(self, upgrade: LostUpgrade) -> None:
        environment = self._environment.select_for_release(upgrade.new)
        survey = await survey_nodes(environment, node_retry_s=0)
        transition = self._find_transition(upgrade, survey)
        hosts = await list_hosts(environment)
        nodes = find_remaining_nodes(transition, survey, {}, hosts, {})
        is_stale = self._is_driver_state_stale() and not is_hitless_release(upgrade.new)
        if is_stale and nodes and all(node.name in survey.unreachable for node in nodes):
            # Only these could show that the contract has not committed.
            raise BlockedError(*(item for node in nodes for item in survey.unreachable[node.name]))
        policy = Policy()
        if upgrade.operation:
            policy = replace(
                upgrade.operation.policy, finalize=False, canary_hosts=(), window_end=None
            )
        if upgrade.is_decided:
            nodes, policy = [], replace(policy, soak_s=0, finalize=upgrade.is_committed)
        guarantees = environment.driver.guarantees
        plan = build_plan(transition, nodes, policy, guarantees)
        if upgrade.operation:
            plan = replace(plan, excused_signals=upgrade.operation.plan.excused_signals)
        rebooting = [
            name
            for name, host in hosts.items()
            if UPGRADE_OWNER in host.cordons and transition.new.manifest.requires_reboot(name)
        ]
        postponed = (
            await list_postponed_undos(environment, transition, survey)
            if upgrade.is_rollback
            else []
        )
        reverted = (
            []
            if upgrade.is_rollback or upgrade.is_decided
            else await list_reverted_hosts(environment, transition, survey)
        )
        await remove_lost_cordons(self._environment, excluded=rebooting)
        await self._bundles.save_transition(transition)
        if is_stale and not self._state.has_stale_driver_state:
            self._recorder.submit(_STALE_DRIVER_RECORD)
        self._submit_operation(transition, plan, survey, rebooting)
        for name in reverted:  # Both directions reboot it.
            self._recorder.submit(records.PlatformObserved(name, "changing"))
        detail = upgrade.describe() + (_STALE_DRIVER_DETAIL if is_stale else "")
        if upgrade.is_committed:
            self._submit_finished([step for step in plan.steps if step.kind != "contract"])
        elif is_stale:
            self._submit_finished(lost_upgrade.list_passed_expansions(transition, plan, survey))
            if not (nodes or upgrade.is_decided):
                self._recorder.submit(records.RollbackEnded(upgrade.new))
                detail += "; every node runs it, so its contract may have committed"
        pause = records.Paused((Blocker("journal_restored", "journal", detail),), needs_resume=True)
        # The driver applies and undoes each schema step once, unless its state is stale.
        needs_pause = is_stale or not (
            upgrade.operation and (upgrade.is_decided or upgrade.is_urgent)
        )
        operation = self._state.operation
        assert operation is not None
        if upgrade.is_rollback and operation.find_rollback_boundary() is None:
            # So that `resume` does not install the release that the operator has rejected.
            transition = dataclasses.replace(transition, direction="rollback")
            nodes = find_remaining_nodes(transition, survey, self._state.platforms, hosts, {})
            plan = build_plan(transition, nodes, replace(policy, soak_s=0), guarantees)
            if needs_pause:  # It marks the upgrade's steps as attempted.
                self._recorder.submit(pause)
            self._recorder.submit(records.OperationStarted(plan, operation.window_end))
            for name in postponed:
                self._recorder.submit(records.PlatformObserved(name, "changing"))
                self._recorder.submit(records.RebootPending(name, upgrade.new, is_undo=True))
        if needs_pause:
            self._recorder.submit(pause)

    def _find_transition(self, upgrade: LostUpgrade, survey: Survey) -> Transition:
        """Take the bundles that the nodes run, since a file or an upload may reuse their names."""

        def find_bundle(release: str) -> Bundle:
            digest = lost_upgrade.find_running_digest(survey, release)
            return self._bundles.find_bundle(release, None if digest == LOCAL_DIGEST else digest)

        is_self = is_hitless_release(upgrade.new)
        old = build_local_bundle(upgrade.old) if is_self else find_bundle(upgrade.old)
        new = find_bundle(upgrade.new)
        if upgrade.old not in new.manifest.upgrades_from:
            raise RefusedError(f"release {upgrade.new} does not upgrade from release {upgrade.old}")
        return Transition("upgrade", old, new, tuple(map(find_bundle, upgrade.replaced)))

    def _submit_operation(
        self, transition: Transition, plan: Plan, survey: Survey, rebooting: list[str]
    ) -> None:
        submit = self._recorder.submit
        if is_hitless_release(plan.target_release):
            submit(records.FormatLimited(JOURNAL_FORMAT_VERSION - 1))  # Its source may be older.
        window_end = plan.policy.get_window_end(self._environment.clock.get_time())
        submit(records.OperationStarted(plan, window_end))
        for name, platform in lost_upgrade.infer_platforms(transition, plan, survey).items():
            pending = self._state.pending_reboots.get(name)
            if pending and pending.release in plan.replaced_releases and not pending.is_undo:
                submit(replace(pending, release=plan.target_release))  # It stays postponed.
            elif not (pending and pending.release == plan.target_release):
                submit(records.PlatformObserved(name, platform))
        # No cordon shows which node without guests was in maintenance, but they go in plan order.
        next_nodes = {node.role: node for node in reversed(plan.nodes) if not node.runs_guests}
        doubtful = [
            node.name
            for node in next_nodes.values()
            if node.strategy == "reboot" and self._state.platforms[node.name] == "old"
        ]
        removed = sorted(self._state.recently_removed_nodes - survey.nodes.keys())
        doubtful += filter(transition.new.manifest.requires_reboot, removed)
        for name in (*rebooting, *doubtful):  # Its install may have run: both directions reboot it.
            submit(records.PlatformObserved(name, "changing"))
        for name in rebooting:
            node = survey.nodes[name]
            if name not in self._state.maintenances:
                submit(records.MaintenanceStarted(name, node.role, "reboot", b"", True, node.rack))
        for step in plan.steps:
            if step.ends_rollback and lost_upgrade.may_have_started(transition, plan, survey, step):
                submit(records.StepStarted(step.name))  # Rollback has ended.

    def _submit_finished(self, steps: Collection[PlanStep]) -> None:
        for step in steps:
            self._recorder.submit(records.StepStarted(step.name))
            self._recorder.submit(records.StepFinished(step.name))
