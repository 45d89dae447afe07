"""Evidence for any driver: the restarts and resources of each service, from the node agents."""

import asyncio
import contextlib
import dataclasses
from collections.abc import Iterator, Sequence

from hitless.orchestrator.driver import Metric, Node, Sample
from hitless.protocol.manifest import Manifest
from hitless.protocol.node_api import NodeApi
from hitless.protocol.usage import NodeLoad, NodeUsage, ServiceUsage, fetch_usage

_QUERY_TIMEOUT_S = 0.8
# Upper bounds of what serving tenants costs. Only CPU time beyond them counts.
_CPU_S_PER_PACKET, _CPU_S_PER_BYTE = 15e-6, 5e-9
_ALWAYS_RUNNABLE_RATIO = 0.9
_MIN_SERVING_SYSTEM_RATIO = 0.1  # A service that moves packets spends this much in the kernel.
_LOAD_PEAK_FACTOR = 1.2
_EXCUSED_INTERVAL_COUNT = 2  # A service may allocate for a guest after its interface appears.


async def fetch_hardware_class(nodes: NodeApi, node: str) -> str:
    return (await fetch_usage(nodes, node)).hardware_class


@dataclasses.dataclass
class _PeakGauge:
    """The peak of a resource, without what it gained while tenants' demand was at a new peak.

    Churn moves a resource up and down, whereas a leak raises its peak in every interval.
    """

    peak: float
    level: float

    def update(self, value: float, *, is_excused: bool) -> float:
        if not is_excused:
            self.level += max(value - self.peak, 0)
        self.peak = max(self.peak, value)
        return self.level


class _NodeHistory:
    def __init__(self, node: str, usage: NodeUsage) -> None:
        self._node = node
        self._usage = usage
        self._gauges: dict[str, _PeakGauge] = {}
        self._peak_interface_count = 0
        self._peak_packets_per_s = 0.0
        self._excused_interval_count = 0

    def list_samples(self, usage: NodeUsage) -> Iterator[Sample]:
        previous, self._usage = self._usage, usage
        if previous.boot_id != usage.boot_id:
            self._gauges.clear()
            return
        for name in usage.restart_counts or usage.services:
            count = _count_restarts(name, previous, usage)
            yield Sample(self._node, f"{name}.restarts", failure_count=count)
        if previous.load is None or usage.load is None:
            return
        interval_s = usage.load.monotonic_s - previous.load.monotonic_s
        packet_count = _count_packets(previous.load, usage.load)
        byte_count = max(usage.load.byte_count - previous.load.byte_count, 0)
        serving_cpu_s = packet_count * _CPU_S_PER_PACKET + byte_count * _CPU_S_PER_BYTE
        self._update_demand(len(usage.load.packet_counts), packet_count / interval_s)
        for name, service in usage.services.items():
            before = previous.services.get(name)
            if before is None or before.incarnation != service.incarnation:
                self._peak_interface_count, self._peak_packets_per_s = 0, 0
                for metric, value in _list_levels(name, service):
                    self._gauges.setdefault(metric, _PeakGauge(value, value)).peak = value
                continue
            cpu_ratio = _compute_excess_cpu(before, service, serving_cpu_s, interval_s)
            yield Sample(self._node, f"{name}.cpu", values=(cpu_ratio,))
            for metric, value in _list_levels(name, service):
                gauge = self._gauges.setdefault(metric, _PeakGauge(value, value))
                level = gauge.update(value, is_excused=self._excused_interval_count > 0)
                yield Sample(self._node, metric, values=(level,))

    def _update_demand(self, interface_count: int, packets_per_s: float) -> None:
        self._excused_interval_count -= 1
        if interface_count > self._peak_interface_count:
            self._peak_interface_count = interface_count
            self._excused_interval_count = _EXCUSED_INTERVAL_COUNT
        if packets_per_s > self._peak_packets_per_s * _LOAD_PEAK_FACTOR:
            self._peak_packets_per_s = packets_per_s
            self._excused_interval_count = _EXCUSED_INTERVAL_COUNT


def _compute_excess_cpu(
    before: ServiceUsage, after: ServiceUsage, serving_cpu_s: float, interval_s: float
) -> float:
    """Return the cores beyond `serving_cpu_s`.

    A busy loop gets little of a saturated machine, so a service that hardly sleeps counts as if it
    had got a whole core.
    """
    cpu_s, wait_s = after.cpu_s - before.cpu_s, after.cpu_wait_s - before.cpu_wait_s
    system_cpu_s = max(after.system_cpu_s - before.system_cpu_s, 0)
    serving_cpu_s = min(serving_cpu_s, system_cpu_s / _MIN_SERVING_SYSTEM_RATIO)
    if cpu_s <= serving_cpu_s:
        return 0
    is_always_runnable = cpu_s + wait_s >= _ALWAYS_RUNNABLE_RATIO * interval_s
    return (cpu_s - serving_cpu_s) / (min(cpu_s, interval_s) if is_always_runnable else interval_s)


def _list_levels(name: str, service: ServiceUsage) -> list[tuple[str, float]]:
    return [
        (f"{name}.memory", service.memory_bytes / 2**20),
        (f"{name}.descriptors", service.descriptor_count),
    ]


def _count_packets(before: NodeLoad, after: NodeLoad) -> int:
    counts = after.packet_counts.items()
    return sum(max(count - before.packet_counts.get(name, 0), 0) for name, count in counts)


def _count_restarts(name: str, before: NodeUsage, after: NodeUsage) -> int:
    if after.restart_counts:
        return max(after.restart_counts[name] - before.restart_counts.get(name, 0), 0)
    old, new = before.services.get(name), after.services[name]  # From an older node agent.
    return int(old is not None and old.release == new.release and old != new)


class UsageEvidence:
    def __init__(self, nodes: NodeApi, manifest: Manifest) -> None:
        self._nodes = nodes
        self._metrics = [
            metric
            for item in manifest.components
            for metric in (
                Metric(f"{item.name}.restarts", "event", item.roles, is_required=True),
                Metric(f"{item.name}.memory", "gauge", item.roles, min_effect=0.25, unit="MiB"),
                Metric(f"{item.name}.descriptors", "gauge", item.roles, min_effect=0.5),
                Metric(f"{item.name}.cpu", "latency", item.roles, min_effect=0.3, unit="cores"),
            )
        ]
        self._histories: dict[str, _NodeHistory] = {}

    async def list_metrics(self) -> list[Metric]:
        return self._metrics

    async def collect_evidence(self, nodes: Sequence[Node]) -> list[Sample]:
        names = {node.name for node in nodes}
        self._histories = {name: item for name, item in self._histories.items() if name in names}
        groups = await asyncio.gather(*(self._collect_samples(node.name) for node in nodes))
        metric_names = {metric.name for metric in self._metrics}
        return [sample for group in groups for sample in group if sample.metric in metric_names]

    async def _collect_samples(self, node: str) -> list[Sample]:
        with contextlib.suppress(ConnectionError, TimeoutError):
            async with asyncio.timeout(_QUERY_TIMEOUT_S):
                usage = await fetch_usage(self._nodes, node)
            if node in self._histories:
                return list(self._histories[node].list_samples(usage))
            self._histories[node] = _NodeHistory(node, usage)
        return []
