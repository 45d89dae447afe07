"""Orders the findings for a report: lost or wrong data first, and all of it."""

from collections import Counter
from collections.abc import Iterable
from typing import get_args

from hitless_lab.checker.control import ControlAnalysis
from hitless_lab.checker.findings import MISSING_EVIDENCE, Finding
from hitless_lab.checker.stolen_time import describe_stolen_time
from hitless_lab.checker.timeline import Timeline
from hitless_lab.report import Violation, ViolationKind

MAX_DETAILS_PER_PROMISE = 8
# Their findings are about the course of the operation, or about requests that had no effect.
_OPERATION_PROMISES = ("A1", "O", "S", "expected", MISSING_EVIDENCE)


def classify_finding(finding: Finding, control: ControlAnalysis) -> ViolationKind:
    if finding.delays:
        return "shared_timing" if control.is_shared(finding) else "timing"
    is_data = finding.is_wrong_answer or not finding.promise.startswith(_OPERATION_PROMISES)
    return "data" if is_data else "operation"


def list_violations(
    timeline: Timeline, control: ControlAnalysis, findings: Iterable[Finding]
) -> tuple[list[Violation], Counter[ViolationKind]]:
    """Return the violations, and the number of findings of each kind.

    Except for the kind "data", only the earliest findings of each promise are listed.
    """
    counts, violations = Counter[tuple[ViolationKind, str]](), []
    for finding in sorted(findings):
        kind, promise = classify_finding(finding, control), finding.promise
        counts[kind, promise] += 1
        if kind == "data" or counts[kind, promise] <= MAX_DETAILS_PER_PROMISE:
            detail = f"at {timeline.format_time(finding.time)}: {finding.detail}"
            if finding.delays:
                stalled = "stalled too" if kind == "shared_timing" else "did not share it"
                detail += f" [the control {stalled}]"
            detail += describe_stolen_time(timeline, finding.time)
            violations.append(Violation(promise, detail, kind))
    totals = Counter[ViolationKind]()
    for (kind, promise), count in counts.items():
        totals[kind] += count * (promise != MISSING_EVIDENCE)
        if kind != "data" and count > MAX_DETAILS_PER_PROMISE:
            detail = f"and {count - MAX_DETAILS_PER_PROMISE} more"
            violations.append(Violation(promise, detail, kind))
    kinds = get_args(ViolationKind)
    return sorted(violations, key=lambda item: (kinds.index(item.kind), item.promise)), +totals
