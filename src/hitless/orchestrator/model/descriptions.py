"""One line of text for a journal record."""

import msgspec

from hitless.orchestrator.model import records

_OMITTED_FIELDS = ("baseline", "window_end", "runs_guests", "known_blockers")


def describe_record(record: records.Record) -> str:
    """The record's type, then its fields. The text is not escaped."""
    fields = msgspec.to_builtins(record)
    kind = fields.pop("type")
    if isinstance(record, records.OperationStarted):
        plan = record.plan
        releases = f"{plan.source_release} -> {plan.target_release}"
        if plan.replaced_releases:
            releases += f" replaces={','.join(plan.replaced_releases)}"
        return f"{kind} {plan.direction} {releases} plan={plan.fingerprint[:12]}"
    if isinstance(record, records.Paused | records.NodeFailed | records.HarmFound):
        blockers = (f"{item.reason} {item.subject}: {item.detail}" for item in record.blockers)
        return f"{kind} {'; '.join(blockers)}"
    if isinstance(record, records.EvidenceRecorded):
        return f"{kind} soak={record.soak} comparisons={len(record.comparisons)}"
    fields |= fields.pop("move", {}) | fields.pop("policy", {})
    pairs = [
        f"{name}={round(value, 2) if isinstance(value, float) else value}"
        for name, value in fields.items()
        if name not in _OMITTED_FIELDS and value not in ("", None, (), [], {})
    ]
    return " ".join([kind, *pairs])
