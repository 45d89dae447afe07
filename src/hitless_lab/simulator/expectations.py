"""Compares a simulated run with the scenario's [expected] table."""

from collections.abc import Iterator, Sequence
from typing import NamedTuple

from hitless.orchestrator.model import records
from hitless_lab.report import Pause, Report, Violation
from hitless_lab.scenario import Expected
from hitless_lab.soak_time import measure_soak_s


class Delays(NamedTuple):
    pauses: list[Pause]
    paused_s: float
    soak_s: float


def measure_delays(entries: Sequence[records.Entry], end_time: float) -> Delays:
    """A pause or a soak that is still open counts until `end_time`."""
    pauses: list[Pause] = []
    reported_times: dict[tuple[str, str], float] = {}
    paused_s = 0.0
    endings = (records.OperationStarted, records.OperationFinished, type(None))
    for record, time in [*((entry.record, entry.time) for entry in entries), (None, end_time)]:
        if isinstance(record, records.Paused):
            for blocker in record.blockers:
                reported_times.setdefault((blocker.reason, blocker.subject), time)
        if reported_times and isinstance(record, (records.Resumed, *endings)):
            paused_s += time - min(reported_times.values())
            pauses += [Pause(*key, round(time - start, 3)) for key, start in reported_times.items()]
            reported_times = {}
    return Delays(pauses, round(paused_s, 3), round(measure_soak_s(entries, end_time), 3))


def check_expectations(expected: Expected, report: Report) -> Iterator[Violation]:
    if report.final_state != expected.final_state:
        yield Violation(
            "S2", f"the final state is {report.final_state}, not {expected.final_state}"
        )
    permitted = (*expected.required_pauses, *expected.allowed_pauses)
    for pause in report.pauses:
        if not any(item.matches(pause.reason, pause.subject) for item in permitted):
            yield Violation("O4", f"unexpected pause {pause.reason} of {pause.subject}")
    for item in expected.required_pauses:
        if not any(item.matches(pause.reason, pause.subject) for pause in report.pauses):
            yield Violation("O4", f"the pause {item.reason} never occurred")
    ratio, limit = report.migrated_to_drained_memory_ratio, expected.max_migrated_memory_ratio
    if ratio and limit and ratio > limit:
        yield Violation("O5", f"migrated {ratio} of the drained memory, above {limit}")
    refused_count, create_count = report.extra["refused_create_count"], report.extra["create_count"]
    if refused_count > create_count * (1 - expected.min_first_attempt_success_ratio):
        yield Violation("A1", f"{refused_count} of {create_count} creates found no host")
