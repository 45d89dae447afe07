"""The OpenStack driver's canaries, with the production analysis and a listener as every guest."""

import asyncio
import itertools
import time

import pytest

from hitless.orchestrator.control.analysis.analyzer import Analyzer
from hitless.orchestrator.driver import Node
from hitless.orchestrator.model.analysis import Interval, NodeState
from hitless_openstack import evidence as evidence_module
from hitless_openstack.canary_servers import CanaryServers
from hitless_openstack.config import CanaryConfig
from hitless_openstack.evidence import (
    BOOTS_METRIC,
    CONNECTIONS_METRIC,
    COVERAGE_METRIC,
    Evidence,
    build_metrics,
)
from hitless_openstack.nova import Nova
from tests.drivers.nova_mock import Server

pytestmark = pytest.mark.timeout(60)
NODES = [Node("central", "ovn", ""), Node("a", "compute", ""), Node("b", "compute", "")]


class CloudClient:
    def __init__(self):
        self.items = {"servers": {}, "volumes": {}}
        self.fault = ""
        self._ids = map(str, itertools.count())

    async def find(self, service, path, method="GET"):
        return await self.request(service, method, path)

    async def request(self, service, method, path, json=None, **options):
        match method, *path.strip("/").split("/"):
            case "GET", "os-services":
                fields = {"binary": "nova-compute", "status": "enabled", "state": "up"}
                return {"services": [fields | options["params"]]}
            case "POST", kind:
                key, item = next(self._ids), json[kind[:-1]]
                item = Server(key, item.get("host"), {"MEMORY_MB": 1}).describe() | item
                item["addresses"] = {"network": [{"addr": "127.0.0.1"}]}
                if kind == "volumes":
                    item["status"] = "available"
                elif self.fault:
                    item |= {"status": "ERROR", "fault": {"message": self.fault}}
                self.items[kind][key] = item
                return {kind[:-1]: item}
            case "POST", "servers", key, _:
                volume_id = json["volumeAttachment"]["volumeId"]
                self.items["volumes"][volume_id]["status"] = "in-use"
                self.items["servers"][key]["volume_id"] = volume_id
            case "GET", kind, "detail":
                return {kind: list(self.items[kind].values())}
            case "GET", kind, key:
                return {kind[:-1]: self.items[kind][key]}
            case "DELETE", kind, key:
                self.items["volumes"].pop(self.items[kind].pop(key).get("volume_id"), None)
        return None


class Soak:
    def __init__(self, listener):
        self.listener, self.client = listener, CloudClient()
        config = CanaryConfig("image", "flavor", "network", listener.sockets[0].getsockname()[1])
        self.evidence = Evidence(Nova(self.client), CanaryServers(self.client, config))
        self._analyzer = Analyzer(build_metrics(("ovn", "compute"), 180), {})

    async def find_harm(self, central_phase):
        """Analyze 30 intervals with connections."""
        states = {node.name: NodeState(node.role, "unchanged") for node in NODES}
        states["central"] = NodeState("ovn", central_phase, central_phase)
        self.evidence.last_changed_node = "central"
        harm, interval_count = set(), 0
        while interval_count < 30:
            await asyncio.sleep(0.02)
            samples = self.evidence.collect_samples(NODES, [])
            interval_count += any(sample.metric == CONNECTIONS_METRIC for sample in samples)
            comparisons = self._analyzer.add_interval(Interval(time.monotonic(), states, samples))
            harm |= {(item.node, item.metric) for item in comparisons}
        return harm

    def list_missing(self, phase):
        """Analyze one interval in which every node has `phase`."""
        states = {node.name: NodeState(node.role, phase, phase) for node in NODES}
        samples = self.evidence.collect_samples(NODES, [])
        self._analyzer.add_interval(Interval(time.monotonic(), states, samples))
        return self._analyzer.list_missing()


@pytest.fixture
async def soak(monkeypatch):
    monkeypatch.setattr(evidence_module, "_CONNECTION_INTERVAL_S", 0.005)
    monkeypatch.setattr(evidence_module, "_BOOT_INTERVAL_S", 0.02)
    async with await asyncio.start_server(
        lambda _, writer: writer.close(), "127.0.0.1"
    ) as listener:
        soak = Soak(listener)
        assert await soak.find_harm("unchanged") == set()
        yield soak
        await soak.evidence.cancel_probes()


async def test_healthy_change_passes_and_only_canaries_are_removed(soak):
    assert await soak.find_harm("canary") == set()
    assert len(soak.client.items["volumes"]) >= 2
    other = {"id": "other", "name": "hitless-canary-of-a-user", "metadata": {}}
    leaked = {"id": "leaked", "name": "hitless-canary", "metadata": {"owner": "hitless"}}
    soak.client.items["servers"] |= {"other": other, "leaked": leaked}
    await soak.evidence.remove_probes()
    assert soak.client.items == {"servers": {"other": other}, "volumes": {}}


@pytest.mark.parametrize("phase", ["canary", "shared"])
async def test_soak_lacks_evidence_until_a_canary_has_been_probed(soak, phase):
    await soak.evidence.remove_probes()
    soak.client.fault = "No valid host was found"
    for _ in range(10):
        assert soak.list_missing(phase) == [(node.name, COVERAGE_METRIC) for node in NODES]
        await asyncio.sleep(0.02)
    soak.client.fault = ""
    soak.evidence.last_changed_node = "a"
    while soak.list_missing(phase):
        await asyncio.sleep(0.02)


async def test_failing_connections_on_all_hosts_implicate_the_changed_node(soak):
    soak.listener.close()
    assert await soak.find_harm("canary") == {("central", CONNECTIONS_METRIC)}


@pytest.mark.parametrize(
    ("fault", "expected"),
    [("Build aborted", {("central", BOOTS_METRIC)}), ("No valid host was found", set())],
)
async def test_failed_boot_is_harm_unless_the_host_is_full(soak, fault, expected):
    soak.client.fault = fault
    assert await soak.find_harm("canary") == expected
