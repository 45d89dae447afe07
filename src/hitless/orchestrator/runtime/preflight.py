"""Verifies what an upgrade and its rollback depend on, before the steps that need it."""

import functools
from collections.abc import Collection, Sequence

from hitless.orchestrator.driver import BlockedError, Blocker
from hitless.orchestrator.model import records
from hitless.orchestrator.model.policy import DEFAULT_WINDOW_S
from hitless.orchestrator.model.state import JournalState
from hitless.orchestrator.model.transition import Transition
from hitless.orchestrator.planning.manifest_checks import (
    find_component_blockers,
    find_steps_without_node,
    find_unmatched_reboot_patterns,
)
from hitless.orchestrator.planning.replacement import has_same_platform
from hitless.orchestrator.planning.survey import Survey, is_on_release, is_reboot_postponed
from hitless.orchestrator.runtime.calls import call_with_retry, flatten_blockers, map_concurrently
from hitless.orchestrator.runtime.environment import Environment
from hitless.orchestrator.runtime.gates import describe_unreachable
from hitless.orchestrator.runtime.survey import survey_nodes
from hitless.protocol.bundle import Bundle, verify_signature
from hitless.protocol.node_api import NodeApi
from hitless.protocol.readiness import ReadinessRequest, summarize_bundle
from hitless.protocol.usage import ping_services


async def find_unmet_preconditions(
    environment: Environment,
    transition: Transition,
    survey: Survey,
    window_end: float,
    asked_nodes: Collection[str] | None = None,
) -> list[Blocker]:
    """`transition` is an upgrade. Changes nothing. By default, all nodes are asked."""
    asked_nodes = survey.statuses if asked_nodes is None else asked_nodes
    old, new, servers = transition.old, transition.new, environment.server_checks
    valid_for_s = max(window_end - environment.clock.get_time(), 0)
    # A signed manifest cannot follow the removal of a host.
    names = survey.nodes.keys() | environment.recorder.state.removed_nodes
    return [
        *find_component_blockers(old.manifest, new.manifest, survey.nodes.values()),
        *(
            blocker
            for bundle in transition.replaced
            for blocker in find_component_blockers(
                bundle.manifest,
                new.manifest,
                survey.nodes.values(),
                is_in_place=has_same_platform(new, bundle),
            )
        ),
        *find_unmatched_reboot_patterns(new.manifest, names),
        *find_steps_without_node(old.manifest, new.manifest, survey.nodes.values()),
        *_find_replaced_bundles(transition, survey),
        *_find_name_conflicts(environment.recorder.state, new, survey),
        *(await servers.check_certificates(valid_for_s) if servers else ()),
        *await check_nodes(environment.nodes, asked_nodes, (old, new), valid_for_s),
    ]


async def find_fleet_blockers(environment: Environment) -> list[Blocker]:
    """Check the members, the API, the disks, and the certificates for a default window."""
    servers, state = environment.server_checks, environment.recorder.state
    survey = await survey_nodes(environment, node_retry_s=0)
    skipped = state.deferred_hosts | state.maintenances.keys()
    members = (m for node, items in survey.members.items() if node not in skipped for m in items)
    return [
        *flatten_blockers(survey.unreachable),
        *describe_unreachable(members),
        *await environment.check_cloud(),
        *(await servers.check_certificates(DEFAULT_WINDOW_S) if servers else ()),
        *await check_nodes(environment.nodes, survey.statuses, (), DEFAULT_WINDOW_S),
    ]


async def check_nodes(
    nodes: NodeApi,
    names: Collection[str],
    bundles: Sequence[Bundle] = (),
    valid_for_s: float = 0,
) -> list[Blocker]:
    """Whether the nodes can stage and run `bundles`, and have certificates for `valid_for_s`."""
    request = ReadinessRequest(valid_for_s, tuple(map(summarize_bundle, bundles)))

    @functools.cache
    def verify_signatures(release_key: bytes) -> list[str]:
        problems = []
        for bundle in bundles if release_key else ():
            try:
                if release_key != bundle.release_key:  # A large bundle takes a second.
                    verify_signature(bundle.content, release_key)
            except ValueError as error:
                problems.append(
                    f"its release_key rejects release {bundle.manifest.release}: {error}"
                )
        return problems

    async def check_node(node: str) -> None:
        report = await call_with_retry(lambda: nodes.check_readiness(node, request), node)
        if problems := [*report.problems, *verify_signatures(report.release_key)]:
            raise BlockedError(Blocker("precondition_failed", node, "; ".join(problems)))

    return flatten_blockers((await map_concurrently(check_node, sorted(names)))[1])


async def require_responsive_services(environment: Environment) -> None:
    """A member counts as reachable for some seconds after its process has stopped."""
    state, nodes = environment.recorder.state, environment.nodes

    async def check_node(node: str) -> None:
        causes = await call_with_retry(lambda: ping_services(nodes, node), node)
        if blockers := [Blocker("member_unreachable", f"{node}/{n}", causes[n]) for n in causes]:
            raise BlockedError(*blockers)

    names = {node.name for node in await call_with_retry(environment.driver.list_nodes)}
    names -= state.deferred_hosts | state.maintenances.keys()
    if blockers := flatten_blockers((await map_concurrently(check_node, sorted(names)))[1]):
        raise BlockedError(*blockers)


async def verify_platforms(environment: Environment, transition: Transition) -> None:
    """Run `reboot.verify` again on every upgraded node, which may have booted since its own turn.

    A node that fails counts as not upgraded, so `resume` drains and reboots it again.
    """
    manifest, state = transition.new.manifest, environment.recorder.state
    if manifest.reboot is None:
        return
    time_us = int(environment.clock.get_time() * 1e6)
    step_id = f"verify-{environment.recorder.epoch}-{state.sequence}-{time_us}"

    async def verify_node(node: str) -> str:
        outcome = await call_with_retry(
            lambda: environment.nodes.run_reboot_action(node, step_id, manifest.release, "verify"),
            node,
        )
        if outcome.state == "interrupted":
            raise BlockedError(Blocker("member_unreachable", node, "restarted during its verify"))
        return "" if outcome.state == "succeeded" else f"{outcome.state}: {outcome.detail}"

    survey = await survey_nodes(environment)
    names = [
        name
        for name, status in survey.statuses.items()
        if manifest.requires_reboot(name)
        and is_on_release(status, manifest)
        and not is_reboot_postponed(transition, state.pending_reboots.get(name))
    ]
    failures, unanswered = await map_concurrently(verify_node, names)
    blockers = flatten_blockers(survey.unreachable | unanswered)
    for node, failure in sorted(failures.items()):
        if failure:
            environment.recorder.submit(records.PlatformObserved(node, "changing"))
            detail = f"verify for release {manifest.release} {failure}; a resume reboots it again"
            blockers.append(Blocker("step_failed", node, detail))
    if blockers:
        raise BlockedError(*blockers)


def _find_name_conflicts(state: JournalState, bundle: Bundle, survey: Survey) -> list[Blocker]:
    """No switch could repair a node that returns with another bundle of the same name."""
    if state.bundle_digests.get(release := bundle.manifest.release) == bundle.digest:
        return []  # Its upgrade has started already.
    return [
        Blocker(
            "precondition_failed",
            f"release {release}",
            f"names a rolled-back bundle (digest {digest[:12]}) that the removed node {node} may"
            " still run; give the corrected bundle another name, or let that node return first",
        )
        for node, bundles in sorted(state.unrestored_nodes.items())
        for name, digest in sorted(bundles)
        if name == release and digest != bundle.digest and node not in survey.statuses
    ]


def _find_replaced_bundles(transition: Transition, survey: Survey) -> list[Blocker]:
    """A node refuses to stage another bundle of a release that it runs."""
    blockers = []
    for bundle in transition.list_bundles():
        release = bundle.manifest.release
        statuses = [s for s in survey.statuses.values() if release in s.selected.values()]
        if nodes := sorted(s.name for s in statuses if s.staged.get(release) != bundle.digest):
            remedy = f"copy releases/{release}.bundle from the state_directory of {nodes[0]}"
            if 2 * len(nodes) < len(statuses):
                remedy = f"drain each of them, such as {nodes[0]}, and deploy it anew"
            detail = (
                f"has digest {bundle.digest[:12]} on this server, but {len(nodes)} nodes run"
                f" another; {remedy}"
            )
            blockers.append(Blocker("precondition_failed", f"release {release}", detail))
    return blockers
