"""Runs the probes and the API clients around an operation, and reports what they saw."""

import contextlib
import json
import time

from tests.openstack.guests import read_guests
from tests.openstack.probes import GuestProbe
from tests.openstack.tenants import Tenants


@contextlib.contextmanager
def observe_cloud(cloud):
    """Yield a report that is filled in, and printed, when the context ends."""
    probes = [GuestProbe(guest) for guest in read_guests(cloud)]
    tenants = Tenants(cloud)
    report = {}
    try:
        with contextlib.ExitStack() as stack:
            for workers in (*probes, tenants):
                stack.enter_context(workers)
            for workers in (*probes, tenants):
                stack.callback(workers.stopping.set)
            started_at = time.monotonic()
            yield report
            report["duration_s"] = round(time.monotonic() - started_at)
    finally:
        report |= _summarize_probes(cloud, probes) | _summarize_tenants(tenants)
        print(json.dumps(report, indent=1))


def assert_unnoticed(report):
    keys = ("lost_pings", "lost_writes", "restarted_guests", "connection_failures", "api_failures")
    violations = {key: report[key] for key in keys if report[key]}
    assert not violations, violations
    assert report["pings"] and report["min_writes_per_guest"] and report["new_connections"]
    assert all(report["completed_cycles"].values())


def _summarize_probes(cloud, probes):
    lost = sorted((at, p.guest.address) for p in probes for at in p.get_lost_ping_times())
    loss_seconds = {f"{time.strftime('%T', time.localtime(at))} {name}" for at, name in lost}
    return {
        "pings": sum(len(probe.ping_times) for probe in probes),
        "lost_pings": len(lost),
        "first_seconds_with_loss": sorted(loss_seconds)[:20],
        "duplicated_pings": sum(probe.duplicate_count for probe in probes),
        "max_round_trip_ms": round(
            1000 * max(max(probe.round_trips_s.values(), default=0) for probe in probes)
        ),
        "writes": sum(len(probe.acknowledged_writes) for probe in probes),
        "min_writes_per_guest": min(len(probe.acknowledged_writes) for probe in probes),
        "lost_writes": sum(len(probe.find_lost_writes(cloud)) for probe in probes),
        "restarted_guests": sum(len(probe.boot_ids) != 1 for probe in probes),
        "new_connections": sum(probe.connection_count for probe in probes),
        "connection_failures": sum(len(probe.failures) for probe in probes),
    }


def _summarize_tenants(tenants):
    return {
        "requests": tenants.request_counts.total(),
        "failed_requests": dict(+tenants.failed_request_counts),
        # The failed requests, and the accepted ones that had no effect or a wrong one.
        "api_failures": len(tenants.failures),
        "completed_cycles": {
            name.removeprefix("_cycle_"): count for name, count in tenants.cycle_counts.items()
        },
    }
