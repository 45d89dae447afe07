"""Resource growth counts only where no tenant explains it."""

import msgspec
import pytest

from hitless.orchestrator.driver import Node
from hitless.orchestrator.runtime.usage import UsageEvidence
from hitless.protocol.usage import NodeLoad, NodeUsage, ServiceUsage
from tests.support.releases import create_bundle


class GrowingNode:
    """Each second, its hypervisor gains 2 MiB and 8 descriptors, and uses a whole core."""

    def __init__(self, is_loaded):
        self.is_loaded = is_loaded
        self.time_s = 0

    async def query(self, node, component, name):
        time_s = self.time_s = self.time_s + 1
        counts = {"eth0": 100_000 * time_s * self.is_loaded}
        counts |= {f"vm{index}": 0 for index in range(time_s * self.is_loaded)}
        service = ServiceUsage("2", "first", time_s << 21, 8 * time_s, time_s, 0, time_s / 2)
        services = {"hypervisor": service}
        load = NodeLoad(time_s, counts, 0)
        return msgspec.msgpack.encode(NodeUsage("", "boot", services, load, {"hypervisor": 0}))


@pytest.mark.parametrize(("is_loaded", "expected"), [(False, (10, 40, 1)), (True, (0, 0, 0))])
async def test_growth_from_guests_and_a_flood_is_excluded(is_loaded, expected):
    evidence = UsageEvidence(GrowingNode(is_loaded), create_bundle(2, {}).manifest)
    rounds = []
    for _ in range(10):
        samples = await evidence.collect_evidence([Node("host-0", "host", "")])
        rounds.append({item.metric.partition(".")[2]: sum(item.values) for item in samples})

    growth = [rounds[9][name] - rounds[4][name] for name in ("memory", "descriptors")]
    assert (*growth, rounds[9]["cpu"]) == expected


@pytest.mark.parametrize(
    ("wait_ratio", "system_ratio", "expected_cores"),
    [(0.75, 0.1, 0.7), (0.25, 0.1, 0.175), (0.75, 0, 1)],
)
async def test_busy_loop_counts_in_full_on_a_saturated_machine(
    wait_ratio, system_ratio, expected_cores
):
    class SaturatedNode(GrowingNode):
        """Its hypervisor gets a quarter of a core, of which its packets explain 30%."""

        async def query(self, node, component, name):
            time_s = self.time_s = self.time_s + 1
            service = ServiceUsage(
                "2", "first", 0, 0, time_s / 4, time_s * wait_ratio, time_s * system_ratio
            )
            load = NodeLoad(time_s, {"eth0": 5000 * time_s}, 0)
            return msgspec.msgpack.encode(NodeUsage("", "boot", {"hypervisor": service}, load))

    evidence = UsageEvidence(SaturatedNode(False), create_bundle(2, {}).manifest)
    for _ in range(2):
        samples = await evidence.collect_evidence([Node("host-0", "host", "")])

    [sample] = [item for item in samples if item.metric == "hypervisor.cpu"]
    assert sample.values == pytest.approx((expected_cores,))
