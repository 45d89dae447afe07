"""One line of text for a journal record."""

import msgspec

from hitless.orchestrator.model import records
from hitless.orchestrator.model.periods import format_utc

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
        notes = "".join(f" {name}={fields[name]}" for name in ("ticket", "comment") if fields[name])
        return f"{kind} {plan.direction} {releases} plan={plan.fingerprint[:12]}{notes}"
    if isinstance(record, records.Paused | records.NodeFailed | records.HarmFound):
        blockers = (f"{item.reason} {item.subject}: {item.detail}" for item in record.blockers)
        return f"{kind} {'; '.join(blockers)}"
    if isinstance(record, records.EvidenceRecorded):
        return f"{kind} soak={record.soak} comparisons={len(record.comparisons)}"
    if isinstance(record, records.ReplacedJournalNoted):
        return f"{kind} epoch={record.position.epoch} sequence={record.position.sequence}"
    if isinstance(record, records.GuestsListed | records.NoticeIssued):
        fields["guest_ids"] = ",".join(record.guest_ids)
    if isinstance(record, records.NoticeIssued) and (window := record.window):
        fields["window"] = f"{format_utc(window.start)} to {format_utc(window.end)}"
    fields |= fields.pop("move", {}) | fields.pop("policy", {})
    pairs = [
        f"{name}={round(value, 2) if isinstance(value, float) else value}"
        for name, value in fields.items()
        if name not in _OMITTED_FIELDS and value not in ("", None, (), [], {})
    ]
    return " ".join([kind, *pairs])
