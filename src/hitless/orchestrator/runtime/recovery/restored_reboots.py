"""Compares the pending reboots of a restored journal with the platforms that the nodes run."""

import functools
import itertools
from collections.abc import Collection

from hitless.orchestrator.model import records
from hitless.orchestrator.runtime.calls import call_with_retry, map_concurrently
from hitless.orchestrator.runtime.environment import Environment, Transition
from hitless.orchestrator.runtime.jobs import rules
from hitless.orchestrator.runtime.jobs.effects import get_node_status
from hitless.orchestrator.runtime.survey import Survey, is_on_release
from hitless.protocol.bundle import Bundle


async def reconcile_reboots(
    environment: Environment, contracted: str, unfinished_releases: Collection[str]
) -> None:
    """Drop the reboots that have happened since the backup, and add those that it lacks."""
    recorder, bundles = environment.recorder, environment.bundles
    state = recorder.state
    lineage = rules.list_lineage(state, bundles, contracted)
    reboots = await _list_unrecorded_reboots(environment, lineage)
    for node, reboot in state.pending_reboots.items():
        reboots[node] = rules.supersede_reboot(state, bundles, reboot, contracted)

    async def verify_node(node: str) -> bool | None:
        """Return None if the node's release says nothing about that reboot."""
        releases = set((await get_node_status(environment, node)).selected.values())
        is_changing = node not in state.pending_reboots and releases & set(unfinished_releases)
        if len(releases) != 1 or is_changing:  # `finalize` verifies the platform of the latter.
            return None
        release = releases.pop()
        reboot = reboots[node] = rules.supersede_reboot(state, bundles, reboots[node], release)
        is_reached = reboot.release in rules.list_lineage(state, bundles, release)
        if reboot.is_undo or reboot.release not in bundles or not is_reached:
            return None
        return await _has_platform(environment, bundles[reboot.release], node)

    results, _ = await map_concurrently(verify_node, sorted(reboots))
    for node, reboot in sorted(reboots.items()):
        pending = state.pending_reboots.get(node)
        is_abandoned = (
            not reboot.is_undo
            and reboot.release not in (*lineage, *unfinished_releases)
            and state.source_releases.get(reboot.release) in lineage
        )
        if results.get(node) or is_abandoned:
            if pending:
                recorder.submit(records.RebootDropped(node, reboot.release))
        elif reboot != pending and (pending or results.get(node) is False):
            recorder.submit(reboot)


async def list_postponed_undos(
    environment: Environment, transition: Transition, survey: Survey
) -> list[str]:
    """Return the nodes that a rollback has switched in place, and left on the newer platform."""
    old, new = transition.old.manifest, transition.new
    deferred = sorted(environment.recorder.state.deferred_hosts.intersection(survey.nodes))
    get_status = functools.partial(get_node_status, environment)
    statuses, _ = await map_concurrently(
        get_status, list(filter(new.manifest.requires_reboot, deferred))
    )
    names = [
        name
        for name, status in (statuses | survey.statuses).items()
        if new.manifest.requires_reboot(name) and is_on_release(status, old)
    ]
    return await _select_later_platforms(environment, transition, names)


async def list_reverted_hosts(
    environment: Environment, transition: Transition, survey: Survey
) -> list[str]:
    """Return the nodes that have the old release from an old disk, and the newer platform.

    A `verify` may also pass before its install, so it does not count on a node that may be waiting
    for its turn: one that has the bundle, has joined since the plan, or has a postponed reboot.
    """
    old, new, state = transition.old.manifest, transition.new.manifest, environment.recorder.state
    releases = {bundle.manifest.release for bundle in (transition.new, *transition.replaced)}
    statuses, discarded = survey.statuses.values(), state.discarded_operation
    started_roles = {item.role for item in statuses if releases & set(item.selected.values())}
    planned = set(survey.nodes)
    if discarded and not discarded.is_rollback:
        planned = {node.name for node in discarded.plan.nodes}
    names = [
        item.name
        for item in statuses
        if item.role in started_roles
        and item.name in planned
        and item.name not in state.pending_reboots
        and new.requires_reboot(item.name)
        and is_on_release(item, old)
        and releases.isdisjoint(item.staged)
    ]
    return await _select_later_platforms(environment, transition, names)


async def _select_later_platforms(
    environment: Environment, transition: Transition, names: list[str]
) -> list[str]:
    async def has_later_platform(node: str) -> bool:
        for bundle in (transition.new, *transition.replaced):
            if bundle.manifest.requires_reboot(node) and await _has_platform(
                environment, bundle, node
            ):
                return True
        return False

    results, _ = await map_concurrently(has_later_platform, names)
    return sorted(name for name, result in results.items() if result)


async def _has_platform(environment: Environment, bundle: Bundle, node: str) -> bool:
    nodes, release = environment.nodes, bundle.manifest.release
    step_id = f"verify-{environment.recorder.epoch}-{int(environment.clock.get_time() * 1e6)}"
    await call_with_retry(lambda: nodes.stage(node, bundle), node)
    outcome = await call_with_retry(
        lambda: nodes.run_reboot_action(node, step_id, release, "verify"), node
    )
    return outcome.state == "succeeded"


async def _list_unrecorded_reboots(
    environment: Environment, lineage: list[str]
) -> dict[str, records.RebootPending]:
    """Return each node's latest reboot among the releases that were finalized after the backup."""
    known_release, bundles = environment.recorder.state.cloud_release, environment.bundles
    releases = itertools.takewhile(lambda release: release != known_release, lineage)
    manifests = [bundles[release].manifest for release in releases if release in bundles]
    return {
        node.name: records.RebootPending(node.name, manifest.release)
        for node in await environment.driver.list_nodes()
        for manifest in reversed(manifests)
        if manifest.requires_reboot(node.name)
    }
