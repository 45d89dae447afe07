"""A probe that starts within its metric's `start_timeout_s` delays a soak, and pauses nothing."""

import asyncio

import pytest

from hitless.orchestrator.driver import Metric, Sample
from hitless_lab.simulator.driver import SimulatedDriver
from tests.orchestrator.harness import Cloud, on_virtual_loop
from tests.orchestrator.test_canaries import list_touched_nodes

PROBE = Metric("probe", "event", ("control",), is_required=True, start_timeout_s=180)


@pytest.mark.parametrize(("start_s", "expected"), [(170, set()), (400, {"precondition_failed"})])
@on_virtual_loop
async def test_soak_waits_for_the_start_of_a_probe(monkeypatch, start_s, expected):
    async def list_metrics(driver):
        return [PROBE]

    async def collect_evidence(driver, nodes):
        names = [node.name for node in nodes if node.role == "control"]
        return [Sample(name, PROBE.name, 1) for name in names if has_started]

    has_started = False
    monkeypatch.setattr(SimulatedDriver, "list_metrics", list_metrics)
    monkeypatch.setattr(SimulatedDriver, "collect_evidence", collect_evidence)
    async with Cloud(host_count=2) as cloud:
        await cloud.apply(soak_s=30)
        await asyncio.sleep(start_s)
        assert len(list_touched_nodes(cloud, "control")) <= 1
        has_started = True
        await cloud.wait_for_state("ready_to_finalize", timeout_s=900)
        assert cloud.list_pause_reasons() == expected
