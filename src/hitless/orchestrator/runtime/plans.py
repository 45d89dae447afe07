"""Finds the transition that a command asks for, runs its preflight and builds its plan."""

import dataclasses
from collections.abc import Iterable

import msgspec

from hitless.orchestrator.control.failure_budget import covers_preflight
from hitless.orchestrator.driver import Blocker, CloudVersion
from hitless.orchestrator.model import records
from hitless.orchestrator.model.boundary import find_rollback_obstacle, is_last_source_node
from hitless.orchestrator.model.errors import RefusedError
from hitless.orchestrator.model.formats import downgrade_record
from hitless.orchestrator.model.parts import get_role_name
from hitless.orchestrator.model.plan import Plan
from hitless.orchestrator.model.policy import Policy
from hitless.orchestrator.model.reboot_state import carry_platforms, carry_reboots
from hitless.orchestrator.model.signals import MIXED_FLEET_GATES, UnansweredSignal
from hitless.orchestrator.model.state import Operation
from hitless.orchestrator.model.transition import Transition
from hitless.orchestrator.model.window_changes import (
    check_policy,
    inherit_protections,
)
from hitless.orchestrator.planning.manifest_checks import find_component_blockers
from hitless.orchestrator.planning.planner import build_plan
from hitless.orchestrator.planning.replacement import (
    find_contract_problems,
    find_replacement_problems,
    has_same_platform,
    list_pending_contract_steps,
)
from hitless.orchestrator.planning.survey import Survey, find_remaining_nodes, find_survey_blockers
from hitless.orchestrator.runtime.environment import Environment
from hitless.orchestrator.runtime.gates import describe_unreachable
from hitless.orchestrator.runtime.preflight import find_unmet_preconditions
from hitless.orchestrator.runtime.selection import check_selection
from hitless.orchestrator.runtime.survey import (
    add_hardware_classes,
    list_hosts,
    survey_nodes,
)
from hitless.protocol.bundle import Bundle
from hitless.protocol.installation import is_hitless_release
from hitless.protocol.manifest import Manifest
from hitless.rpc.tasks import run_concurrently


class IrreversibleError(RefusedError):
    pass


class PlanBuilder:
    """Changes nothing. Raises RefusedError for a command that the fleet's state does not allow."""

    def __init__(self, environment: Environment) -> None:
        self.environment = environment
        self.state = environment.recorder.state

    async def check_blackout_subjects(self, blackouts: object) -> None:
        """A misspelled name would protect nothing. The guest of a known one may be deleted."""
        operation = self.state.get_unfinished_operation()
        known = operation.policy.blackouts or {} if operation else {}
        if isinstance(blackouts, dict) and (names := blackouts.keys() - known.keys()):
            hosts = await list_hosts(self.environment)
            names -= {guest.guest_id for host in hosts.values() for guest in host.guests}
            names -= {node.name for node in await self.environment.driver.list_nodes()}
            if names:
                raise RefusedError(f"blackouts name {sorted(names)}, which are no nodes or guests")

    async def check_new_policy(self, release: str, policy: Policy) -> None:
        """Raises RefusedError if an operation cannot start with `policy`."""
        check_policy(policy, self.environment.clock.get_time())
        if version := self.state.get_format_limit():
            downgrade_record(records.PolicyChanged(policy, 0), version)
        await check_selection(self.environment, release, policy)
        await self.check_blackout_subjects(policy.blackouts)

    def get_continued_operation(self, release: str) -> Operation | None:
        """Return the unfinished operation, unless `release` follows its failed contract."""
        operation = self.state.get_unfinished_operation()
        if operation is None or release in operation.plan.list_releases():
            return operation
        is_cloud = not any(map(is_hitless_release, (release, operation.newer_release)))
        return None if is_cloud and operation.has_failed_contract else operation

    def _list_pending_contract_steps(self, transition: Transition) -> tuple[str, ...]:
        operation, release = self.state.get_unfinished_operation(), transition.new.manifest.release
        if is_hitless_release(release):
            return ()
        if operation and not self.get_continued_operation(release):
            return operation.list_unfinished_contract_steps()
        runs = self.state.recovery.schema_runs
        return list_pending_contract_steps(self.state, transition.old.manifest, runs)

    def list_postponed_reboots(
        self, release: str, nodes: Iterable[str]
    ) -> dict[str, records.RebootPending]:
        """Return those that the operator has postponed ahead of the upgrade to `release`."""
        if self.get_continued_operation(release) or is_hitless_release(release):
            return {}
        manifest = self.environment.get_bundle(release).manifest
        hosts = filter(
            manifest.requires_reboot, sorted(self.state.postponed_hosts.intersection(nodes))
        )
        return {host: records.RebootPending(host, release) for host in hosts}

    async def get_upgrade(self, release: str) -> Transition:
        environment = self.environment.select_for_release(release)
        new = environment.get_bundle(release)
        if operation := self.get_continued_operation(release):
            plan = operation.plan
            if not operation.is_rollback and operation.newer_release != release:
                return await self._get_replacement(operation, new)
            # A rollback that cannot go on gives way to the upgrade that it replaced.
            if operation.newer_release != release or operation.state == "rolling_back":
                raise RefusedError(
                    f"the {plan.direction} from release {plan.source_release} to"
                    f" {plan.target_release} is {operation.state}, and must finish first"
                )
            return dataclasses.replace(environment.get_transition(plan), direction="upgrade")
        current = (await environment.driver.get_version()).contracted
        subject = "hitless" if is_hitless_release(release) else "the cloud"
        if current == release:
            raise RefusedError(f"{subject} is already on release {release}")
        if current not in new.manifest.upgrades_from:
            raise RefusedError(
                f"release {release} upgrades from {list(new.manifest.upgrades_from)},"
                f" but {subject} is on release {current}"
            )
        transition = Transition("upgrade", environment.get_bundle(current), new)
        pending_steps = self._list_pending_contract_steps(transition)
        problems = list(find_contract_problems(transition, pending_steps))
        if problems := problems or await environment.driver.find_release_problems(new):
            raise RefusedError(f"release {release} cannot be applied: {'; '.join(problems)}")
        return transition

    async def _get_replacement(self, operation: Operation, new: Bundle) -> Transition:
        """Return the upgrade from the source of `operation` to the corrected release `new`."""
        plan, release = operation.plan, new.manifest.release
        prefix = f"release {release} cannot replace the upgrade to {plan.target_release}"
        if is_hitless_release(release) or is_hitless_release(plan.target_release):
            raise RefusedError(f"{prefix}, which is {operation.state}, and must finish first")
        if release in plan.list_releases():
            raise RefusedError(f"{prefix}, which supersedes it; run `hitless rollback`")
        version = await self.environment.driver.get_version()
        # After the boundary a correction is the only way out of a failure, and needs its record.
        is_stuck = operation.find_rollback_boundary() and operation.pause
        is_committed = version.contracted == plan.target_release
        if is_committed or (find_rollback_obstacle(operation, version) and not is_stuck):
            raise RefusedError(f"{prefix}, which cannot be rolled back, and must finish first")
        current = self.environment.get_transition(plan)
        transition = Transition("upgrade", current.old, new, (*current.replaced, current.new))
        problems = list(find_replacement_problems(self.state, transition))
        problems += find_contract_problems(
            transition, self._list_pending_contract_steps(transition)
        )
        if problems := problems or await self.environment.driver.find_release_problems(new):
            raise RefusedError(
                f"{prefix}: {'; '.join(problems)}. Correct the release; otherwise"
                " `hitless finalize` or `hitless rollback` must finish first"
            )
        return transition

    def check_boundary(self, operation: Operation, version: CloudVersion | None = None) -> None:
        if obstacle := find_rollback_obstacle(operation, version):
            raise IrreversibleError(f"cannot roll back: {obstacle}")

    async def check_reversible(self, operation: Operation) -> None:
        """The cloud decides: a step can have committed without its record."""
        self.check_boundary(operation)
        driver = self.environment.select_for_release(operation.plan.target_release).driver
        self.check_boundary(operation, await driver.get_version())

    async def build_plan(self, transition: Transition, policy: Policy) -> Plan:
        environment = self.environment.select_for_release(transition.new.manifest.release)
        state, now = self.state, environment.clock.get_time()
        policy = inherit_protections(policy, state.get_unfinished_operation())
        await self.check_new_policy(transition.new.manifest.release, policy)
        survey = await survey_nodes(environment, node_retry_s=0)
        new = transition.new.manifest
        operation = self.get_continued_operation(new.release)
        replaced = [bundle.manifest.release for bundle in transition.replaced]
        platforms: dict[str, records.Platform] = dict.fromkeys(survey.nodes, "old")
        reboots, reboot_nodes = state.pending_reboots, tuple[str, ...]()
        if operation and operation.newer_release == new.release:
            platforms = state.platforms
        elif operation:
            keeps_platform = has_same_platform(transition.new, transition.replaced[-1])
            platforms |= carry_platforms(state, keeps_platform=keeps_platform)
            reboots = carry_reboots(state, operation.newer_release, new.release)
            reboot_nodes = tuple(filter(new.requires_reboot, sorted(platforms)))
        hosts = await list_hosts(environment)
        postponed = self.list_postponed_reboots(new.release, survey.nodes)
        postpones = policy.postpone_reboots is True
        nodes = find_remaining_nodes(
            transition, survey, platforms, hosts, reboots | postponed, postpones_reboots=postpones
        )
        in_place = set(postponed)
        if postpones:
            reboot_nodes = tuple(filter(new.requires_reboot, sorted(platforms)))
            in_place |= {n.name for n in nodes if n.strategy != "reboot"}.intersection(reboot_nodes)
        skipped = state.deferred_hosts | state.maintenances.keys()
        blockers = [
            *find_survey_blockers(transition, survey),
            *find_component_blockers(
                transition.old.manifest,
                new,
                [survey.nodes[host] for host in sorted(in_place)],
                is_in_place=True,
            ),
            *describe_unreachable(
                member
                for node, members in survey.members.items()
                if node not in skipped
                for member in members
                if member.release not in replaced  # Their failure is what the release corrects.
            ),
            *await environment.check_cloud(),
        ]
        if transition.direction == "upgrade":
            window = policy.find_window(now)
            window_end = window.end if window else policy.get_window_end(now)
            blockers += await find_unmet_preconditions(environment, transition, survey, window_end)
        excused_signals = operation.plan.excused_signals if operation else ()
        if transition.direction == "upgrade":
            if operation and operation.newer_release != new.release:
                checks = (environment.check_signals(g, new.release) for g in MIXED_FLEET_GATES)
                failures = [item for items in await run_concurrently(*checks) for item in items]
                unanswered = {b.subject: b for b in failures if isinstance(b, UnansweredSignal)}
                blockers += (Blocker(b.reason, b.subject, b.detail) for b in unanswered.values())
                excused_signals = tuple(sorted({b.subject for b in failures} - unanswered.keys()))
            else:
                failures = await environment.check_signals("preflight", new.release)
                blockers += (item for item in failures if item.subject not in excused_signals)
            if (policy.soak_s or policy.max_deferred_hosts) and not is_hitless_release(new.release):
                nodes = await add_hardware_classes(environment, survey, nodes)
        if transition.direction == "upgrade" and covers_preflight(state, policy, nodes, blockers):
            blockers = []
        changed_hosts: set[str] = set()
        if operation and operation.plan.target_release == transition.target.manifest.release:
            changed_hosts = hosts.keys() - {node.name for node in nodes}
        guarantees = environment.driver.guarantees
        plan = build_plan(
            transition,
            nodes,
            policy,
            guarantees,
            blockers,
            changed_hosts,
            attempted_steps=state.attempted_steps,
            pending_contract_steps=self._list_pending_contract_steps(transition),
        )
        if operation and operation.newer_release != new.release:
            _require_changeable_canaries(plan, new, survey)
        if policy.copy_ahead_hosts:
            obstacle = await environment.driver.find_copy_ahead_obstacle()
            plan = msgspec.structs.replace(plan, copy_ahead_obstacle=obstacle)
        return msgspec.structs.replace(
            plan, reboot_nodes=reboot_nodes, excused_signals=excused_signals
        )


def _require_changeable_canaries(plan: Plan, new: Manifest, survey: Survey) -> None:
    """All other hosts wait for the canaries, so none of those can wait for `finalize`."""
    canaries, source = plan.policy.canary_hosts, plan.source_release
    for part in (step.subject for step in plan.steps if step.kind == "last_node"):
        role = get_role_name(part)
        statuses = {n: item for n, item in survey.statuses.items() if survey.nodes[n].role == role}
        others = [item for name, item in statuses.items() if name not in canaries]
        for name in sorted(statuses.keys() & canaries):
            if is_last_source_node(statuses[name], others, part, new, source):
                raise RefusedError(
                    f"{name} keeps release {source} until `hitless finalize`, so it cannot be in"
                    " canary_hosts; choose another canary"
                )
