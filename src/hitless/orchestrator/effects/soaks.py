"""Collects the evidence of a soak from the hosts that the operation has completed."""

import asyncio
from collections.abc import Callable

from hitless.orchestrator import gates, records
from hitless.orchestrator.calls import call_with_retry, flatten_blockers, map_concurrently
from hitless.orchestrator.decisions.observations import Failure
from hitless.orchestrator.driver import BlockedError, Blocker
from hitless.orchestrator.effects.evidence import EvidenceCollector
from hitless.orchestrator.environment import Environment
from hitless.orchestrator.state import Operation

_GUEST_POLL_INTERVAL_S = 0.5


async def wait_for_guest(environment: Environment, operation: Operation, timeout_s: float) -> bool:
    async def has_running_guest() -> bool:
        for name in sorted(operation.completed_hosts):
            host = await environment.driver.get_host(name)
            if host and any(guest.running for guest in host.guests):
                return True
        return False

    loop = asyncio.get_running_loop()
    deadline = loop.time() + timeout_s
    while not await call_with_retry(has_running_guest):
        if loop.time() >= deadline:
            return False
        await asyncio.sleep(_GUEST_POLL_INTERVAL_S)
    return True


async def record_wave_baselines(environment: Environment, operation: Operation) -> None:
    driver = environment.driver

    async def record_baseline(node: str) -> None:
        if await call_with_retry(lambda: driver.get_host(node)):
            baseline = await call_with_retry(lambda: driver.record_baseline(node), node)
            environment.recorder.submit(records.BaselineRecorded(node, baseline))

    missing = [n for n in _list_hosts(environment, operation) if n not in operation.baselines]
    if blockers := flatten_blockers((await map_concurrently(record_baseline, missing))[1]):
        raise BlockedError(*blockers)


async def check_wave(
    environment: Environment,
    operation: Operation,
    evidence: EvidenceCollector,
    report_failure: Callable[[Failure], None],
) -> None:
    driver, baselines = environment.driver, operation.baselines
    is_tolerant = operation.rules.tolerates_source_failures

    async def check_host(node: str) -> list[Blocker]:
        blockers = await driver.check_node(node, baselines[node])
        release = operation.plan.target_release
        blockers = blockers + await environment.run_hooks("check_host", node, release)
        return blockers if blockers and await driver.get_host(node) else []

    async def pass_gate(node: str) -> None:
        known = operation.known_blockers[node] if is_tolerant else ()
        if blockers := await gates.run_gate(
            environment, node, [lambda: check_host(node)], known_blockers=known
        ):
            raise BlockedError(*blockers)

    hosts = [node for node in _list_hosts(environment, operation) if node in baselines]
    if is_tolerant:  # No release is left to restore, so a resume accepts the hosts as they are.
        hosts = [node for node in hosts if node in operation.known_blockers]
    if blockers := flatten_blockers((await map_concurrently(pass_gate, hosts))[1]):
        unreachable = [blocker for blocker in blockers if blocker.reason == "member_unreachable"]
        if operation.is_analyzed and not unreachable:
            evidence.record_harm(f"wave:{operation.wave_index + 1}", tuple(blockers))
        report_failure(Failure(tuple(unreachable or blockers)))
        await call_with_retry(lambda: driver.set_preferred(()))
        raise BlockedError(*(unreachable or blockers))


def _list_hosts(environment: Environment, operation: Operation) -> list[str]:
    return sorted(operation.completed_hosts - environment.recorder.state.deferred_hosts)
