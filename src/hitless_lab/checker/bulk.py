"""G3, G5 and G6 under bulk load, and the scenario's own limits on pauses and round trips."""

import itertools
from collections.abc import Iterator, Sequence

from hitless_lab.checker.faults import FaultModel
from hitless_lab.checker.findings import MISSING_EVIDENCE, Delay, Finding
from hitless_lab.checker.guests import replay_writes
from hitless_lab.checker.history import BulkEvidence, GuestEvidence
from hitless_lab.checker.timeline import Timeline, overlaps_any
from hitless_lab.guest.protocol import FlowCounts
from hitless_lab.report import BulkFigures, Distribution

MIN_RATE_RATIO = 0.9  # Of the offered rate.


def check_bulk_load(timeline: Timeline, faults: FaultModel) -> Iterator[Finding]:
    for item in timeline.history.bulk:
        guest_id, name = item.guest_id, f"the {item.kind} load of guest {item.guest_id}"
        yield from replay_writes(
            guest_id, GuestEvidence(guest_id, exchanges=bytes(item.exchanges)), "extent"
        )
        yield from _check_flow(item, "to", item.inbound, faults)
        yield from _check_flow(item, "echoed by", item.outbound, faults)
        ratio = _get_bytes_per_s(item) / item.offered_bytes_per_s
        if item.failure:
            yield Finding("G6", item.failure[0], f"{name} failed: {item.failure[1]}", guest_id)
        elif ratio < MIN_RATE_RATIO and not faults.get_disk_windows(guest_id):
            yield Finding(MISSING_EVIDENCE, item.stopped, f"{name} reached {ratio:.0%} of its rate")


def _check_flow(
    item: BulkEvidence,
    direction: str,
    samples: Sequence[tuple[float, FlowCounts]],
    faults: FaultModel,
) -> Iterator[Finding]:
    if not samples:
        return
    windows, (last_time, last) = faults.get_network_windows(item.guest_id), samples[-1]
    periods = list(itertools.pairwise([(item.started, FlowCounts()), *samples]))
    # No later datagram reveals the loss of the last ones.
    periods.append(
        ((item.stopped, last), (last_time, last._replace(next_sequence=item.sent_count)))
    )
    for (start, before), (end, after) in periods:
        problems = {"corrupt": after.corrupt_count - before.corrupt_count}
        if not overlaps_any(windows, start, end):
            overflow_count = after.overflow_count - before.overflow_count
            cause = f", and the receiving socket dropped {overflow_count}" * (overflow_count > 0)
            problems[f"lost{cause}"] = after.missing_count - before.missing_count
            problems["reordered or duplicated"] = after.reordered_count - before.reordered_count
        for problem, count in problems.items():
            if count > 0:
                detail = f"{count} datagrams {direction} guest {item.guest_id} were {problem}"
                yield Finding("G5", start, detail, item.guest_id)


def check_neighbours(timeline: Timeline, faults: FaultModel) -> Iterator[Finding]:
    if (limit_ms := timeline.run.scenario.expected.max_neighbour_round_trip_ms) is not None:
        for round_trip_ms, sent, guest_id in list_neighbour_round_trips(timeline, faults):
            if round_trip_ms > limit_ms:
                detail = f"a ping of guest {guest_id} took {round_trip_ms:.0f} ms"
                detail += f", over {limit_ms:g} ms"
                delay = Delay.from_duration(sent, round_trip_ms / 1000, limit_ms / 1000, "network")
                yield Finding("expected", sent, detail, guest_id, delays=(delay,))


def list_neighbour_round_trips(
    timeline: Timeline, faults: FaultModel
) -> Iterator[tuple[float, float, str]]:
    """Yield the longest ping of each guest without bulk load, outside its own migrations."""
    loaded_ids = {item.guest_id for item in timeline.history.bulk}
    for guest_id in timeline.evidence.keys() - loaded_ids:
        exempt = faults.get_network_windows(guest_id) + timeline.get_migration_intervals(guest_id)
        times, round_trips_s = timeline.evidence[guest_id].get_pings()
        for delay_s, sent in sorted(zip(round_trips_s, times, strict=True), reverse=True):
            is_measured = timeline.baseline_end <= sent <= timeline.run.load_stopped
            if is_measured and not overlaps_any(exempt, sent, sent + delay_s):
                yield delay_s * 1000, sent, guest_id
                break


def check_handoff_pauses(timeline: Timeline, pauses_ms: Distribution) -> Iterator[Finding]:
    expected = timeline.run.scenario.expected
    for name, value_ms, limit_ms in (
        ("maximum", pauses_ms.max, expected.max_handoff_pause_ms),
        ("p99", pauses_ms.p99, expected.max_handoff_pause_p99_ms),
    ):
        if limit_ms is not None and value_ms is None:
            yield Finding(MISSING_EVIDENCE, timeline.run.finished, "no handoff was measured")
        elif limit_ms is not None and value_ms is not None and value_ms > limit_ms:
            detail = f"the {name} of the handoff pauses is {value_ms:.1f} ms, over {limit_ms:g} ms"
            yield Finding("expected", timeline.run.finished, detail)


def summarize_loads(timeline: Timeline) -> list[BulkFigures]:
    figures = []
    for guest_id, kind in sorted({(item.guest_id, item.kind) for item in timeline.history.bulk}):
        items = [x for x in timeline.history.bulk if (x.guest_id, x.kind) == (guest_id, kind)]
        # An echo has passed both directions.
        flows = [(item.outbound or item.inbound)[-1][1] for item in items if item.inbound]
        sent_count = sum(item.sent_count for item in items)
        figures.append(
            BulkFigures(
                guest_id,
                kind,
                round(sum(map(_get_bytes_per_s, items)) / 125_000, 1),
                len(timeline.get_migration_intervals(guest_id)),
                sent_count,
                max(sent_count - sum(flow.received_count for flow in flows), 0),
                sum(flow.reordered_count for flow in flows),
            )
        )
    return figures


def _get_bytes_per_s(item: BulkEvidence) -> float:
    return item.byte_count / (item.stopped - item.started)
