"""The driver's probe guests: they are exempt from the tenants' promises, but few and temporary.

A guest counts as one only if the database showed it in the probe tenant, which no client can create
or use. One that is left at the end is an unknown guest to A2, and its rules are extra ones to G8,
unless the run ends in a pause that needs a resume, in which canaries stay observed.
"""

from collections import Counter
from collections.abc import Iterator

from hitless_lab.checker.faults import FaultModel
from hitless_lab.checker.findings import Finding
from hitless_lab.checker.timeline import Timeline, get_lifetime

MAX_PROBE_GUESTS_PER_HOST = 8  # Those of a leader that crashed, and of its successor.


def check_probe_guests(timeline: Timeline, faults: FaultModel) -> Iterator[Finding]:
    changes = []
    for process in timeline.probe_processes:
        start, end = get_lifetime(process)
        if start < timeline.baseline_end:
            yield Finding("A2", start, f"probe guest {process.guest_id} ran before any operation")
        if process.exited is None and not timeline.may_end_with_probes:
            detail = f"probe guest {process.guest_id} still runs on {process.node}"
            yield Finding("A2", timeline.run.finished, detail)
        end = max(start, end - timeline.tolerance_s)
        changes += [(start, 1, process.node), (end, -1, process.node)]
    counts, reported_hosts = Counter[str](), set()
    for time, change, host in sorted(changes):
        counts[host] += change
        if counts[host] > MAX_PROBE_GUESTS_PER_HOST and host not in reported_hosts:
            reported_hosts.add(host)
            yield Finding("O5", time, f"{host} ran {counts[host]} probe guests at once")
