"""What the probes measure, and their samples since the last collection."""

import collections
from collections.abc import Collection

from msgspec.structs import replace

from hitless.orchestrator.driver import Metric, PauseReason, Sample

_CONTROL, _HOST, _NETWORK = ("control",), ("host",), ("network",)
_DATA_PATH = _HOST + _NETWORK
_MAX_VALUE_COUNT = 50  # In one sample.
_MIN_GROSS_LATENCY_MS = 500


def _get_reason(roles: tuple[str, ...]) -> PauseReason:
    return "api_unhealthy" if roles == _CONTROL else "guest_probe_failed"


def _define_ratio(
    name: str, roles: tuple[str, ...], min_effect: float, *, is_required: bool = False
) -> Metric:
    reason = _get_reason(roles)
    return Metric(name, "ratio", roles, min_effect, is_required=is_required, reason=reason)


def _define_latency(name: str, roles: tuple[str, ...], min_effect_ms: float) -> Metric:
    return Metric(name, "latency", roles, min_effect_ms, unit="ms", reason=_get_reason(roles))


# Only what every release and every guest program supports is required.
METRICS = [
    API_READ_ERRORS := _define_ratio("api.read_errors", _CONTROL, 0.002, is_required=True),
    API_WRITE_ERRORS := _define_ratio("api.write_errors", _CONTROL, 0.002, is_required=True),
    API_LIFECYCLE_ERRORS := _define_ratio("api.lifecycle_errors", _CONTROL, 0.02),
    API_RESOURCE_ERRORS := _define_ratio("api.resource_errors", _CONTROL, 0.05),
    API_READ_LATENCY := replace(
        _define_latency("api.read_latency", _CONTROL, 20), gross_effect=150
    ),
    API_WRITE_LATENCY := _define_latency("api.write_latency", _CONTROL, 30),
    CONDUCTOR_ERRORS := _define_ratio("conductor.errors", _CONTROL, 0.005),
    CONDUCTOR_LATENCY := _define_latency("conductor.latency", _CONTROL, 100),
    SCHEDULING_FAILURES := _define_ratio("scheduler.failures", _CONTROL, 0.05),
    PLACEMENT_VIOLATIONS := _define_ratio("scheduler.violations", _CONTROL, 0.05),
    SCHEDULING_LATENCY := _define_latency("scheduler.latency", _CONTROL, 1000),
    PACKET_LOSS := _define_ratio("packets.loss", _DATA_PATH, 0.001, is_required=True),
    PACKET_LATENCY := _define_latency("packets.latency", _DATA_PATH, 5),
    # A trial is half a second of probes, so a block without a stall lasts 10 s.
    STALLS := replace(_define_ratio("packets.stalls", _DATA_PATH, 0.025), kind="burst"),
    CONNECTION_FAILURES := _define_ratio(
        "connections.failures", _DATA_PATH, 0.001, is_required=True
    ),
    CONNECTION_LATENCY := _define_latency("connections.latency", _DATA_PATH, 5),
    HOST_PEER_LOSS := _define_ratio("peers.host_loss", _HOST, 0.002),
    NETWORK_PEER_LOSS := replace(
        _define_ratio("peers.network_loss", _NETWORK, 0.001), is_role_wide=True
    ),
    HOST_FRAGMENT_LOSS := _define_ratio("fragments.host_loss", _HOST, 0.02),
    NETWORK_FRAGMENT_LOSS := replace(
        _define_ratio("fragments.network_loss", _NETWORK, 0.01), is_role_wide=True
    ),
    DENIED_TRAFFIC_PASSED := _define_ratio("rules.denied_passed", _HOST, 0.001, is_required=True),
    RULE_CHANGE_FAILURES := _define_ratio("rules.change_failures", _HOST, 0.05),
    VOLUME_ERRORS := _define_ratio("volume.errors", _HOST, 0.002),
    VOLUME_LATENCY := _define_latency("volume.latency", _HOST, 50),
    BOOT_FAILURES := _define_ratio("guest.boot_failures", _HOST, 0.05),
    BOOT_LATENCY := _define_latency("guest.boot_latency", _HOST, 2000),
    LOST_GUESTS := Metric("guest.losses", "event", _HOST, reason="guest_probe_failed"),
    DELETION_FAILURES := _define_ratio("guest.deletion_failures", _HOST, 0.05),
]
# Queueing on a busy machine inflates the 90th percentile, and hides a delay of every request in it.
# The 10th percentile still shows that delay (journal/design/canary-analysis.md).
# A slowdown of all roles alike widens each margin, but not `gross_effect`.
_LOW_QUANTILE_METRICS = {
    metric.name: replace(
        metric,
        name=f"{metric.name}_p10",
        quantile=0.1,
        min_factor=1.5,
        gross_effect=metric.gross_effect or max(_MIN_GROSS_LATENCY_MS, 10 * metric.min_effect),
    )
    for metric in METRICS
    if metric.kind == "latency"
}
METRICS += _LOW_QUANTILE_METRICS.values()


class Measurements:
    def __init__(self) -> None:
        self._trial_counts = collections.Counter[tuple[str, str]]()
        self._failure_counts = collections.Counter[tuple[str, str]]()
        self._latencies_ms = collections.defaultdict[tuple[str, str], list[float]](list)

    def record_outcome(self, node: str, metric: Metric, *, has_failed: bool) -> None:
        self.record_counts(node, metric, 1, has_failed)

    def record_counts(
        self, node: str, metric: Metric, trial_count: int, failure_count: int
    ) -> None:
        self._trial_counts[node, metric.name] += trial_count
        self._failure_counts[node, metric.name] += failure_count

    def record_latency(self, node: str, metric: Metric, latency_s: float) -> None:
        self._latencies_ms[node, metric.name].append(latency_s * 1000)

    def take_samples(self, nodes: Collection[str]) -> list[Sample]:
        """Return those of `nodes`, and discard the others."""
        samples = [
            Sample(*key, count, self._failure_counts[key])
            for key, count in self._trial_counts.items()
        ]
        samples += [
            Sample(node, metric, values=tuple(values[:: len(values) // _MAX_VALUE_COUNT + 1]))
            for (node, name), values in self._latencies_ms.items()
            for metric in (name, _LOW_QUANTILE_METRICS[name].name)
        ]
        for collection in self._trial_counts, self._failure_counts, self._latencies_ms:
            collection.clear()
        return [sample for sample in samples if sample.node in nodes]
