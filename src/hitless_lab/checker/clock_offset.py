"""Moves one machine's part of a history to another machine's clock."""

import array

from msgspec.structs import replace

from hitless_lab.checker.history import EXCHANGE_ROW, GuestEvidence, History


def shift_history(part: History, offset_s: float) -> None:
    """Add `offset_s` to each time that the observers of a machine other than the first record."""
    for process in part.processes:
        process.started += offset_s
        process.exited = process.exited and process.exited + offset_s
    for listing in part.installed_rules:
        listing.listed_at += offset_s
    for evidence in part.evidence:
        _shift_evidence(evidence, offset_s)
    for record in part.control_records:
        record.stalls = [(start + offset_s, end + offset_s) for start, end in record.stalls]
        record.losses = [(start + offset_s, end + offset_s) for start, end in record.losses]
    part.machine_samples = [replace(x, time=x.time + offset_s) for x in part.machine_samples]
    part.program_samples = [replace(x, time=x.time + offset_s) for x in part.program_samples]
    part.power_events = [replace(x, time=x.time + offset_s) for x in part.power_events]
    part.messages = [replace(x, time=x.time + offset_s) for x in part.messages]
    part.stolen_periods = [
        replace(item, start_s=item.start_s + offset_s, end_s=item.end_s + offset_s)
        for item in part.stolen_periods
    ]


def _shift_evidence(evidence: GuestEvidence, offset_s: float) -> None:
    evidence.first_reply_at = evidence.first_reply_at and evidence.first_reply_at + offset_s
    evidence.stopped_at += offset_s
    times = [time + offset_s for time in evidence.get_pings()[0]]
    evidence.ping_times = array.array("d", times).tobytes()
    evidence.exchanges = b"".join(
        EXCHANGE_ROW.pack(sent + offset_s, *fields)
        for sent, *fields in EXCHANGE_ROW.iter_unpack(evidence.exchanges)
    )
    for status in evidence.statuses:
        status.time += offset_s
    evidence.nonces = {nonce: time + offset_s for nonce, time in evidence.nonces.items()}
    evidence.counter_regressions = [time + offset_s for time in evidence.counter_regressions]
    evidence.connection_failures = [(t + offset_s, e) for t, e in evidence.connection_failures]
    evidence.denied_replies = [time + offset_s for time in evidence.denied_replies]
