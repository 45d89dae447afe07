"""Probes the guests of a host that was restored after a failed gate."""

import asyncio

from hitless.orchestrator.control.actions import ProbeRestoredHost
from hitless.orchestrator.driver import BlockedError
from hitless.orchestrator.model import records
from hitless.orchestrator.model.state import Operation
from hitless.orchestrator.runtime import gates
from hitless.orchestrator.runtime.calls import call_with_retry
from hitless.orchestrator.runtime.environment import Environment

_PROBE_INTERVAL_S = 0.1
_SETTLING_S = 2.0  # A loss this soon after the restore may still be the new release's.


async def probe_restored_host(
    environment: Environment, operation: Operation, action: ProbeRestoredHost
) -> None:
    """Journal NoiseFound at the first loss. Without one, a decisive control raises BlockedError."""
    driver, recorder, host = environment.driver, environment.recorder, action.subject
    retry, loop = operation.retries.get(host), asyncio.get_running_loop()
    baseline = await call_with_retry(lambda: driver.record_baseline(host), host)
    checks = [lambda: driver.check_node(host, baseline)]
    deadline = loop.time() + action.duration_s
    await asyncio.sleep(_SETTLING_S)
    while retry and loop.time() < deadline:
        blockers = await gates.run_gate(environment, host, checks, timeout_s=0)
        if operation.retries.get(host) is not retry or host in recorder.state.maintenances:
            return  # The retry has begun, so the loss may be the new release's.
        if loss := next((item for item in blockers if item.reason == "guest_probe_failed"), None):
            recorder.submit(records.NoiseFound(host, loss.detail))
            return
        await asyncio.sleep(_PROBE_INTERVAL_S)
    if retry and action.is_decisive and not retry.is_accepted:
        await call_with_retry(lambda: driver.set_preferred(()))
        raise BlockedError(*retry.blockers)
