"""Measures how long a run has soaked."""

from collections.abc import Iterable

from hitless.orchestrator.model import records


def measure_soak_s(entries: Iterable[records.Entry], end_time: float) -> float:
    """Overlapping soaks count once. One that is still open counts until `end_time`."""
    running: set[str | int] = set()
    total_s = previous_time = 0.0
    for entry in entries:
        total_s += (entry.time - previous_time) * bool(running)
        previous_time = entry.time
        match entry.record:
            case records.SoakStarted(soak) | records.StepSoakStarted(soak):
                running.add(soak)
            case records.SoakFinished(soak) | records.StepSoakFinished(soak):
                running.discard(soak)
            case records.OperationStarted() | records.OperationFinished() | records.HarmFound():
                running.clear()
    return total_s + (end_time - previous_time) * bool(running)
