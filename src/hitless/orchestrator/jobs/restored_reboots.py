"""Compares the pending reboots of a restored journal with the nodes, which may have had them."""

from collections.abc import Collection

from hitless.orchestrator import records
from hitless.orchestrator.calls import call_with_retry, map_concurrently
from hitless.orchestrator.environment import Environment
from hitless.orchestrator.jobs import rules
from hitless.orchestrator.jobs.effects import get_node_status


async def reconcile_reboots(
    environment: Environment, contracted: str, unfinished_releases: Collection[str]
) -> None:
    """A reboot stays pending unless its node's `verify` passes, or the cloud left its release."""
    recorder, bundles = environment.recorder, environment.bundles
    state = recorder.state
    lineage = rules.list_lineage(state, bundles, contracted)
    time_us = int(environment.clock.get_time() * 1e6)
    step_id = f"verify-{recorder.epoch}-{state.sequence}-{time_us}"

    def supersede_reboot(node: str, release: str) -> None:
        reboot = rules.supersede_reboot(state, bundles, state.pending_reboots[node], release)
        if reboot != state.pending_reboots[node]:
            recorder.submit(reboot)

    async def verify_node(node: str) -> bool:
        releases = set((await get_node_status(environment, node)).selected.values())
        if len(releases) != 1 or node not in state.pending_reboots:
            return False
        supersede_reboot(node, release := releases.pop())
        reboot = state.pending_reboots[node]
        is_reached = reboot.release in rules.list_lineage(state, bundles, release)
        if reboot.is_undo or reboot.release not in bundles or not is_reached:
            return False
        nodes, bundle = environment.nodes, bundles[reboot.release]
        await call_with_retry(lambda: nodes.stage(node, bundle), node)
        outcome = await call_with_retry(
            lambda: nodes.run_reboot_action(node, step_id, reboot.release, "verify"), node
        )
        return outcome.state == "succeeded"

    for node in sorted(state.pending_reboots):
        supersede_reboot(node, contracted)
    results, _ = await map_concurrently(verify_node, sorted(state.pending_reboots))
    for node, reboot in sorted(state.pending_reboots.items()):
        is_abandoned = (
            not reboot.is_undo
            and reboot.release not in (*lineage, *unfinished_releases)
            and state.source_releases.get(reboot.release) in lineage
        )
        if results.get(node) or is_abandoned:
            recorder.submit(records.ManualCommand(records.DROP_REBOOT, node, reboot.release))
