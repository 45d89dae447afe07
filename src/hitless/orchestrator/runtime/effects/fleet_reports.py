"""Observes nodes for the fleet cache, and compares them with the operation's target."""

import asyncio
import collections
import dataclasses
from collections.abc import Collection, Mapping

from hitless.orchestrator.control.fleet import FleetCache, FleetReport
from hitless.orchestrator.driver import BlockedError, Blocker
from hitless.orchestrator.model import records
from hitless.orchestrator.model.blockers import get_subject_node
from hitless.orchestrator.model.parts import get_role_name
from hitless.orchestrator.model.plan import NodePlan
from hitless.orchestrator.model.transition import Transition
from hitless.orchestrator.planning.survey import (
    Survey,
    find_remaining_nodes,
    find_survey_blockers,
    select_part,
)
from hitless.orchestrator.runtime.calls import call_with_retry, map_concurrently
from hitless.orchestrator.runtime.environment import Environment
from hitless.orchestrator.runtime.survey import (
    ask_nodes,
    list_fleet,
    list_hosts,
    stage_bundle,
    survey_nodes,
)
from hitless.placement.model import Host
from hitless.protocol.installation import is_hitless_release

_Blockers = dict[str, tuple[Blocker, ...]]
_REGISTRATION_TIMEOUT_S = 15.0  # For a member to register again, and its old entry to be retired.


class FleetReporter:
    def __init__(self, environment: Environment, fleet: FleetCache, transition: Transition) -> None:
        self._environment = environment
        self._state = environment.recorder.state
        self._fleet = fleet
        self._transition = transition

    async def list_members(self) -> FleetReport:
        survey = await list_fleet(self._environment)
        return FleetReport(survey, self._compare(survey, {}), self._find_mismatches(survey), True)

    async def survey_nodes(self, part: str | None, *, may_stage: bool) -> FleetReport:
        survey = await survey_nodes(self._environment, part and get_role_name(part))
        hosts = await list_hosts(self._environment) if self._list_remaining_hosts(survey) else {}
        survey = await self._stage_target(survey) if may_stage else survey
        remaining, mismatches = self._compare(survey, hosts), self._find_mismatches(survey)
        return FleetReport(survey, remaining, mismatches, is_complete=part is None)

    async def require_current_members(self, report: FleetReport) -> None:
        """A restored registry may list a switched node's members with the other release."""
        release, loop = self._transition.target.manifest.release, asyncio.get_running_loop()
        if is_hitless_release(release):  # Its daemons are in no registry.
            return
        nodes = report.survey.statuses.keys() - report.remaining.keys()
        deadline = loop.time() + _REGISTRATION_TIMEOUT_S
        while blockers := [
            Blocker(
                "member_version_mismatch",
                f"{member.node}/{member.component}",
                f"is registered with release {member.release}, but its node runs {release};"
                " restart that component's process, which may be fenced",
            )
            for member in await call_with_retry(self._environment.driver.list_members)
            if member.node in nodes and member.release != release
        ]:
            if loop.time() >= deadline:
                raise BlockedError(*blockers)
            await asyncio.sleep(1)

    async def observe_nodes(self, names: Collection[str]) -> FleetReport:
        """Its cost depends only on `names`."""
        driver, known_nodes = self._environment.driver, self._fleet.nodes
        nodes = {name: known_nodes[name] for name in names if name in known_nodes}
        survey = await self._stage_target(
            await ask_nodes(self._environment, Survey(nodes, {}, {}, {}))
        )
        found, failures = await map_concurrently(
            lambda name: call_with_retry(lambda: driver.get_host(name)),
            self._list_remaining_hosts(survey),
        )
        survey = dataclasses.replace(survey, unreachable=survey.unreachable | failures)
        return FleetReport(survey, self._compare(survey, {n: h for n, h in found.items() if h}))

    async def _stage_target(self, survey: Survey) -> Survey:
        """A node may have missed the stage step, or have lost its bundle since."""
        if "stage" not in self._fleet.operation.started_steps:
            return survey
        target, statuses = self._transition.target, survey.statuses.values()
        failures = _group_by_node(await stage_bundle(self._environment, target, statuses))
        return dataclasses.replace(survey, unreachable=survey.unreachable | failures)

    def _find_remaining(self, survey: Survey, hosts: Mapping[str, Host]) -> list[NodePlan]:
        platforms, reboots = self._state.platforms, self._state.pending_reboots
        postpones = self._fleet.operation.postpones_reboots
        return find_remaining_nodes(
            self._transition, survey, platforms, hosts, reboots, postpones_reboots=postpones
        )

    def _list_remaining_hosts(self, survey: Survey) -> list[str]:
        nodes = self._find_remaining(survey, {})
        return [node.name for node in nodes if node.runs_guests and node.name in survey.statuses]

    def _record_joined_hosts(self, survey: Survey) -> None:
        """Without a platform in the journal, a host's switch in place would count as its reboot."""
        for node in self._find_remaining(survey, {}):
            is_joined = node.name in survey.statuses and node.name not in self._state.platforms
            if is_joined and node.runs_guests and node.strategy == "reboot":
                self._environment.recorder.submit(records.PlatformObserved(node.name, "old"))

    def _compare(self, survey: Survey, hosts: Mapping[str, Host]) -> dict[str, dict[str, NodePlan]]:
        if self._fleet.operation.postpones_reboots:
            self._record_joined_hosts(survey)
        nodes, manifest = self._find_remaining(survey, hosts), self._transition.new.manifest
        remaining: dict[str, dict[str, NodePlan]] = {node.name: {} for node in nodes}
        for role in manifest.roles:
            for part in manifest.list_parts(role.name):
                for node in select_part(self._transition, survey, nodes, part):
                    remaining[node.name][part] = node
        return remaining

    def _find_mismatches(self, survey: Survey) -> _Blockers:
        listing = dataclasses.replace(survey, unreachable={})
        return _group_by_node(find_survey_blockers(self._transition, listing))


def _group_by_node(blockers: list[Blocker]) -> _Blockers:
    groups: _Blockers = collections.defaultdict(tuple)
    for blocker in blockers:
        groups[get_subject_node(blocker)] += (blocker,)
    return dict(groups)
