"""Where the time of a run went: the journal's phases beside each machine's samples."""

import bisect
import itertools
from collections import Counter, defaultdict
from collections.abc import Sequence

from hitless.orchestrator.model import records
from hitless.orchestrator.model.timing import OperationTimer, Timing
from hitless_lab.checker.history import MachineSample, ProgramSample
from hitless_lab.checker.timeline import Interval, Timeline
from hitless_lab.report import MachineUsage

_LISTED_PROGRAM_COUNT = 8


def summarize_first_operation(timeline: Timeline) -> tuple[float, Timing] | None:
    """Return the start and the timing of the first operation."""
    timer, start = None, 0.0
    for entry in timeline.entries:
        if timer:
            timer.add_entry(entry)
        elif isinstance(entry.record, records.OperationStarted):
            timer, start = OperationTimer(entry.record, entry.time), entry.time
    end = min(timeline.run.load_stopped, timeline.run.finished)
    return (start, timer.summarize(end)) if timer else None


def get_p90_done_s(timing: Timing, host_count: int) -> float:
    """Return when 90% of the completed hosts were done, or the duration if fewer completed."""
    for item in timing.phases:
        if (item.role, item.phase) == (
            "host",
            "maintenance",
        ) and item.node_count >= 0.9 * host_count:
            return item.p90_done_s
    return timing.duration_s


def measure_machines(timeline: Timeline, window: Interval) -> list[MachineUsage]:
    """Leaves out a machine whose samples do not reach into `window`."""
    history, run = timeline.history, timeline.run
    samples, programs, nodes = defaultdict(list), defaultdict(list), defaultdict(list)
    for sample in history.machine_samples:
        samples[sample.machine].append(sample)
    for program_sample in history.program_samples:
        programs[program_sample.machine].append(program_sample)
    for node, role in run.roles.items():
        if role != "client":
            nodes[run.machines.get(node, 0)].append(node)
    probe_machines = {item.machine for item in history.evidence} - {0}
    usages = []
    for machine, items in sorted(samples.items()):
        first = max(bisect.bisect(items, window.start, key=lambda item: item.time) - 1, 0)
        last = min(bisect.bisect(items, window.end, key=lambda item: item.time), len(items) - 1)
        if first < last:
            role = "+".join(sorted({run.roles[node] for node in nodes[machine]})) or "client"
            role = "probes" if machine in probe_machines else role
            cpus = _measure_programs(programs[machine], window)
            usages.append(_compute_usage(items[first], items[last], role, nodes[machine], cpus))
    return usages


def _measure_programs(samples: Sequence[ProgramSample], window: Interval) -> dict[str, float]:
    times_s, elapsed_s = Counter[str](), 0.0
    for before, after in itertools.pairwise(samples):
        if window.overlaps(before.time, after.time):
            times_s.update(after.cpu_times_s)
            elapsed_s += after.time - before.time
    busiest = times_s.most_common(_LISTED_PROGRAM_COUNT)
    return {name: round(time_s / elapsed_s, 3) for name, time_s in busiest}


def _compute_usage(
    first: MachineSample,
    last: MachineSample,
    role: str,
    nodes: list[str],
    program_cpus: dict[str, float],
) -> MachineUsage:
    elapsed_s = last.time - first.time
    times_s = [end - start for start, end in zip(first.cpu_times, last.cpu_times, strict=True)]
    total_s = sum(times_s) or 1
    names = ("computing", "sending", "disk", "idle", "stolen")
    byte_count = last.sent_bytes - first.sent_bytes
    return MachineUsage(
        machine=last.machine,
        role=role,
        nodes=nodes,
        cpu_count=last.cpu_count,
        cpu_time_ratios={n: round(t / total_s, 4) for n, t in zip(names, times_s, strict=True)},
        cpu_queue_ratio=round((last.cpu_pressure_s - first.cpu_pressure_s) / elapsed_s, 4),
        disk_queue_ratio=round((last.disk_pressure_s - first.disk_pressure_s) / elapsed_s, 4),
        sent_mbit_per_s=round(byte_count / elapsed_s / 125_000, 1),
        sent_packets_per_s=round((last.sent_packets - first.sent_packets) / elapsed_s),
        dropped_packet_count=last.dropped_packets - first.dropped_packets,
        program_cpus=program_cpus,
    )
