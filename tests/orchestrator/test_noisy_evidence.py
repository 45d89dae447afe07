"""A busy machine neither hides a gross defect nor gets an innocent node blamed."""

import asyncio
import random

import pytest

from hitless.orchestrator.driver import Metric, Sample
from hitless.orchestrator.model import records
from hitless_lab.simulator.driver import SimulatedDriver
from tests.orchestrator.harness import Cloud, on_virtual_loop
from tests.orchestrator.test_canaries import list_touched_nodes, set_loss

LATENCY = Metric("latency", "latency", ("control",), 20, unit="ms", gross_effect=150)


def simulate_latency(monkeypatch, seed, usual_ms, get_delay_ms):
    """Each sample is within half of `usual_ms`, plus `get_delay_ms(node)`."""
    generator = random.Random(seed)

    async def list_metrics(driver):
        return [LATENCY]

    async def collect_evidence(driver, nodes):
        targets = [driver._world.nodes[node.name] for node in nodes if node.role == "control"]
        values = [usual_ms * generator.uniform(0.5, 1.5) + get_delay_ms(n) for n in targets]
        return [
            Sample(n.name, "latency", values=(v,)) for n, v in zip(targets, values, strict=True)
        ]

    monkeypatch.setattr(SimulatedDriver, "list_metrics", list_metrics)
    monkeypatch.setattr(SimulatedDriver, "collect_evidence", collect_evidence)


@pytest.mark.parametrize("seed", range(3))
@on_virtual_loop
async def test_soak_pauses_if_the_noise_hides_a_gross_delay(monkeypatch, seed):
    delays_ms = {"2": 220}
    simulate_latency(monkeypatch, seed, 300, lambda node: delays_ms.get(node.release, 0))
    async with Cloud(host_count=2) as cloud:
        await cloud.apply(soak_s=60)
        [blocker] = (await cloud.wait_for_state("paused", timeout_s=600)).blockers
        assert (blocker.subject, "too noisy" in blocker.detail) == ("control-0/latency", True)
        assert list_touched_nodes(cloud, "control") == ["control-0"]
        delays_ms.clear()
        await cloud.wait_for_state("ready_to_finalize")


@pytest.mark.parametrize("slow_node", ["", "control-0"])
@on_virtual_loop
async def test_good_release_passes_on_a_slow_cloud(monkeypatch, slow_node):
    simulate_latency(monkeypatch, 0, 300, lambda node: 400 * (node.name == slow_node))
    async with Cloud(host_count=2) as cloud:
        await cloud.apply(soak_s=60)
        await cloud.wait_for_state("ready_to_finalize")
        assert cloud.list_pause_reasons() == set()


@on_virtual_loop
async def test_silent_hosts_are_no_harm_of_a_network_node(monkeypatch):
    async def list_metrics(driver):
        return [Metric("probe.loss", "ratio", ("network",), 0.002, reason="guest_probe_failed")]

    monkeypatch.setattr(SimulatedDriver, "list_metrics", list_metrics)
    async with Cloud() as cloud:
        await cloud.apply(soak_s=60)
        await cloud.wait_for_soak("role:network")
        cloud.stop_component("host-5", "network_agent")
        set_loss(cloud, 0.2, "network-0")  # It forwards the probes of that host's guests.
        await asyncio.sleep(60)
        cloud.continue_components("host-5")
        set_loss(cloud, 0)
        await cloud.wait_for_state("ready_to_finalize", timeout_s=900)
        assert cloud.list_records(records.HarmFound) == []
