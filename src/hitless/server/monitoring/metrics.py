"""Prometheus metrics. Every server reports `hitless_leader`, and only the leader the others."""

import collections
from collections.abc import Iterable, Iterator, Mapping
from typing import get_args

from prometheus_client import generate_latest
from prometheus_client.core import GaugeMetricFamily, Metric
from prometheus_client.registry import Collector

from hitless.orchestrator.driver import PauseReason
from hitless.orchestrator.model.status import HostState, State, Status
from hitless.server.monitoring.fleet import Fleet
from hitless.server.monitoring.monitor import Monitor


class _Families(Collector):
    def __init__(self, families: Iterable[Metric]) -> None:
        self._families = families

    def collect(self) -> Iterable[Metric]:
        return self._families


def format_follower_metrics() -> bytes:
    return generate_latest(_Families([_build_leader_gauge(0)]))


def format_leader_metrics(
    monitor: Monitor, status: Status, fleet: Fleet, certificates: list[Metric]
) -> bytes:
    families = [_build_leader_gauge(1), *_build_gauges(status, fleet), *monitor.registry.collect()]
    return generate_latest(_Families(families + certificates))


def _build_leader_gauge(value: int) -> Metric:
    return GaugeMetricFamily("hitless_leader", "1 if this server is the leader.", value)


def _count(
    name: str, text: str, label: str, values: Iterable[str], known: Iterable[str] = ()
) -> Metric:
    family = GaugeMetricFamily(f"hitless_{name}", text, labels=[label])
    counts: Mapping[str, int] = dict.fromkeys(known, 0) | collections.Counter(values)
    for value, count in counts.items():
        family.add_metric([value], count)
    return family


def _build_analysis_gauges(status: Status) -> Iterator[Metric]:
    for field, text in {
        "score": "Evidence of harm, from 0 to 1, of the tests that have the most.",
        "value": "The latest value on the changed node.",
        "reference": "The same on unchanged nodes.",
        "past": "The same on the node before its change.",
    }.items():
        family = GaugeMetricFamily(f"hitless_analysis_{field}", text, labels=["node", "metric"])
        for item in status.comparisons:
            if (value := getattr(item, field)) is not None:
                family.add_metric([item.node, item.metric], value)
        yield family


def _build_gauges(status: Status, fleet: Fleet) -> Iterator[Metric]:
    yield _count(
        "upgrade_state", "1 for the current state.", "state", [status.state], get_args(State)
    )
    reasons = {blocker.reason for blocker in status.blockers}
    if status.next_window:  # A scheduled pause must page nobody.
        reasons.discard("window_closing")
    yield _count(
        "upgrade_paused", "1 for each blocking reason.", "reason", reasons, get_args(PauseReason)
    )
    states = (host.state for host in fleet.hosts)
    yield _count(
        "hosts", "Hosts by their state in the operation.", "state", states, get_args(HostState)
    )
    releases = (member.release for member in fleet.members)
    yield _count("members", "Registered members.", "release", releases)
    if status.version is not None:
        yield _count("version_cap", "1 for the release in effect.", "release", [status.version.cap])
    yield from _build_analysis_gauges(status)
    is_active = status.state in ("running", "paused", "rolling_back")
    gauges = {
        "members_unreachable": (
            "Registered members that send no heartbeat.",
            sum(not member.reachable for member in fleet.members),
        ),
        "hosts_lost": (
            "Hosts that the failure budget has deferred.",
            sum(item.lost_at is not None for item in status.deferrals),
        ),
        "hosts_retrying": ("Hosts whose failed change is retried.", len(status.retries)),
        "failure_budget_remaining_hosts": (
            "How many more hosts may be deferred.",
            max(status.deferral_limit - len(status.deferrals), 0)
            if is_active and status.deferral_limit
            else None,
        ),
        "reboots_pending": ("Nodes switched without their reboot.", len(status.pending_reboots)),
        "migrations_running": ("Migrations in progress.", status.running_migration_count),
        "hosts_copying_ahead": ("Waiting hosts with copies ahead.", len(status.copy_ahead_hosts)),
        "upgrade_paused_seconds": ("Time that the operation has spent paused.", status.paused_s),
        "expected_finish_timestamp_seconds": ("The forecast.", status.expected_finish),
        "next_window_start_timestamp_seconds": (
            "Start of the next scheduled window.",
            status.next_window.start if status.next_window else None,
        ),
        "window_end_timestamp_seconds": (
            "End of the window.",
            status.window_end if is_active else None,
        ),
    }
    for name, (text, value) in gauges.items():
        if value is not None:
            yield GaugeMetricFamily(f"hitless_{name}", text, value)
