"""Rebuilds an upgrade from the cloud's state when the journal lacks it, as after a restore.

Every step compares the cloud with its target, so the adopted upgrade needs no history. It starts
paused, because only the operator knows whether the cloud was on its way up or back.
"""

import asyncio
from collections.abc import Collection

from hitless.orchestrator import records
from hitless.orchestrator.bundles import BundleCatalog
from hitless.orchestrator.driver import BlockedError, Blocker
from hitless.orchestrator.environment import Environment, RefusedError, Transition
from hitless.orchestrator.jobs import runner
from hitless.orchestrator.jobs.rules import find_older_releases
from hitless.orchestrator.maintenance import CORDON_OWNER
from hitless.orchestrator.parts import get_role_name
from hitless.orchestrator.plan import Plan, PlanStep
from hitless.orchestrator.planner import build_plan
from hitless.orchestrator.policy import Policy
from hitless.orchestrator.status import Status, describe_blockers
from hitless.orchestrator.survey import (
    Survey,
    find_remaining_nodes,
    list_hosts,
    select_part,
    survey_nodes,
)

_RETRY_INTERVAL_S = 5.0


class UpgradeRecovery:
    def __init__(
        self, environment: Environment, bundles: BundleCatalog, command_lock: asyncio.Lock
    ) -> None:
        self._blocker: Blocker | None = None  # An unrecorded upgrade that is not adopted yet.
        self._environment = environment
        self._driver = environment.driver
        self._recorder = environment.recorder
        self._state = environment.recorder.state
        self._bundles = bundles
        self._command_lock = command_lock

    async def run(self) -> None:
        """Return once the journal has an unfinished operation, or the cloud is in none."""
        while not self._state.get_unfinished_operation():
            finding = None
            try:
                old, new = await self._find_unrecorded_upgrade()
                if new is None:
                    if self._state.is_restored:
                        await self._remove_lost_cordons()
                    break
                detail = f"has no record of the unfinished upgrade from release {old} to {new}"
                finding = Blocker("journal_restored", "journal", detail)
                self._blocker = self._blocker or finding
                await self._adopt_upgrade(old, new, finding)
                break
            except (ConnectionError, BlockedError, RefusedError) as error:
                if finding:
                    detail = f"{finding.detail}; it cannot be adopted yet: {error}"
                    self._blocker = Blocker(finding.reason, finding.subject, detail)
            await asyncio.sleep(_RETRY_INTERVAL_S)
        self._blocker = None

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

    async def _find_unrecorded_upgrade(self) -> tuple[str, str | None]:
        """Return the cloud's release, and the later one that is activated or runs somewhere."""
        version = await self._driver.get_version()
        old = version.contracted
        releases = {version.cap, version.floor} - {old} or {
            member.release
            for member in await self._driver.list_members()
            if member.release != old and member.node not in self._state.manually_switched_nodes
        }
        if releases:
            releases -= find_older_releases(self._state, self._bundles, old)
        return old, min(releases, default=None)

    async def _adopt_upgrade(self, old: str, new: str, finding: Blocker) -> None:
        environment = self._environment
        transition = Transition("upgrade", environment.get_bundle(old), environment.get_bundle(new))
        if old not in transition.new.manifest.upgrades_from:
            raise RefusedError(f"release {new} does not upgrade from release {old}")
        async with self._command_lock:
            if self._state.get_unfinished_operation():
                return
            survey = await survey_nodes(environment, node_retry_s=0)
            hosts = await list_hosts(environment)
            # A node boots a release and its platform together. `finalize` verifies that.
            nodes = find_remaining_nodes(transition, survey, {}, hosts, {})
            plan = build_plan(transition, nodes, Policy(), self._driver.guarantees)
            rebooting = [
                name
                for name, host in hosts.items()
                if CORDON_OWNER in host.cordons and transition.new.manifest.requires_reboot(name)
            ]
            await self._remove_lost_cordons(excluded=rebooting)
            await self._bundles.save_transition(transition)
            self._submit_operation(transition, plan, survey, rebooting)
            self._recorder.submit(records.Paused((finding,), needs_resume=True))
            await self._recorder.commit()

    def _submit_operation(
        self, transition: Transition, plan: Plan, survey: Survey, rebooting: list[str]
    ) -> None:
        submit = self._recorder.submit
        submit(records.OperationStarted(plan, self._environment.clock.get_time()))
        # No cordon shows which node without guests was in maintenance, but they go in plan order.
        next_nodes = {node.role: node for node in reversed(plan.nodes) if not node.runs_guests}
        doubtful = [node.name for node in next_nodes.values() if node.strategy == "reboot"]
        for name in (*rebooting, *doubtful):  # Its install may have run: both directions reboot it.
            submit(records.PlatformObserved(name, "changing"))
        for name in rebooting:
            node = survey.nodes[name]
            if name not in self._state.maintenances:
                submit(records.MaintenanceStarted(name, node.role, "reboot", b"", True, node.rack))
        for step in plan.steps:
            if step.ends_rollback and _may_have_started(transition, plan, survey, step):
                submit(records.StepStarted(step.name))  # Rollback has ended.

    async def _remove_lost_cordons(self, excluded: Collection[str] = ()) -> None:
        """Remove those of maintenances that the journal no longer has."""
        hosts = await list_hosts(self._environment)
        for node in await self._driver.list_nodes():
            for owner in (CORDON_OWNER, runner.CORDON_OWNER):
                may_be_cordoned = node.name not in hosts or owner in hosts[node.name].cordons
                if may_be_cordoned and node.name not in {*excluded, *self._state.maintenances}:
                    await self._driver.uncordon(node.name, owner)


def _may_have_started(transition: Transition, plan: Plan, survey: Survey, step: PlanStep) -> bool:
    def count_remaining(part: str) -> int:
        return len(select_part(transition, survey, list(plan.nodes), part))

    match step.kind:
        case "last_node":
            return count_remaining(step.subject) == 0
        case "role":
            roles = [node.role for node in survey.nodes.values()]
            return count_remaining(step.subject) < roles.count(get_role_name(step.subject))
        case "expand" | "migrate":  # No node shows it, so only an unfinished earlier step does.
            earlier = plan.steps[: plan.steps.index(step)]
            split_parts = {item.subject for item in plan.steps if item.kind == "last_node"}
            parts = (item.subject for item in earlier if item.kind == "role")
            return all(count_remaining(part) <= (part in split_parts) for part in parts)
    return False
