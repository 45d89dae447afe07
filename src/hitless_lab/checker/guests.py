"""G1, G2, G3, G5 and G6: what each guest's clients observed."""

import errno
import itertools
import math
import os
from collections.abc import Iterator

from hitless_lab.checker.faults import FaultModel
from hitless_lab.checker.findings import MISSING_EVIDENCE, Delay, Finding
from hitless_lab.checker.history import UNANSWERED, Exchange, ExchangeKind, GuestEvidence
from hitless_lab.checker.limits import (
    MAX_CONNECTION_STALL_S,
    PING_TIMEOUT_S,
)
from hitless_lab.checker.timeline import Timeline, get_lifetime, overlaps_any
from hitless_lab.report import Pings

MIN_RESIDENT_RATIO = 0.9
MIN_PING_RATIO = 0.8  # Of the pings that the scenario's rate calls for.
_DISK_KINDS = (ExchangeKind.WRITE_BLOCK, ExchangeKind.READ_BLOCK)


def check_executions(timeline: Timeline, faults: FaultModel) -> Iterator[Finding]:
    """G1."""
    deletes = (call for call in timeline.history.calls if call.kind == "delete" and call.attempts)
    delete_times = {call.server_id: call.attempts[0].sent for call in deletes if call.succeeded}
    for guest_id, evidence in timeline.evidence.items():
        if len(evidence.nonces) > 1:
            changed = sorted(evidence.nonces.values())[1]
            yield Finding("G1", changed, f"guest {guest_id} has a new startup nonce", guest_id)
        elif evidence.counter_regressions:
            detail = f"the request counter of guest {guest_id} went back"
            yield Finding("G1", evidence.counter_regressions[0], detail, guest_id)
        chain = timeline.guest_chains.get(guest_id)
        if not chain:
            if evidence.first_reply_at is not None:
                detail = f"guest {guest_id} answered, but has no process"
                yield Finding("G1", evidence.first_reply_at, detail)
            continue
        if (exited := get_lifetime(chain[-1]).end) < evidence.stopped_at:
            detail = f"the process of guest {guest_id} on {chain[-1].node} exited"
            yield Finding("G1", exited, detail, guest_id)
        for earlier, later in itertools.pairwise(chain):
            # A QEMU handoff replaces the process; a migration's destination starts first.
            in_place = earlier.node == later.node and timeline.run.scenario.guests.runtime != "qemu"
            replaced = get_lifetime(earlier).end
            # A delete can end the source just before the destination's idle process starts.
            if not in_place and later.exited and replaced > delete_times.get(guest_id, math.inf):
                continue
            if (in_place or later.started > replaced) and replaced > (evidence.first_reply_at or 0):
                detail = f"guest {guest_id} changed from PID {earlier.pid} to {later.pid}"
                yield Finding("G1", replaced, f"{detail} without a migration", guest_id)


def check_contents(timeline: Timeline, faults: FaultModel) -> Iterator[Finding]:
    """G2 and G3: replays each guest's acknowledged writes against its reads."""
    for guest_id, evidence in timeline.evidence.items():
        yield from replay_writes(guest_id, evidence)
        if evidence.statuses and (error_count := evidence.statuses[-1].disk_error_count):
            time = next(item.time for item in evidence.statuses if item.disk_error_count)
            last = next(item for item in evidence.statuses if item.disk_error_count == error_count)
            detail = f"guest {guest_id} had {error_count} I/O errors"
            yield Finding("G3", time, detail, guest_id, last.time)
    if timeline.run.scenario.guests.runtime == "process":
        for guest_id, chain in timeline.guest_chains.items():
            guest, resident_mib = timeline.guests.get(guest_id), chain[-1].resident_mib
            if (
                guest
                and resident_mib is not None
                and resident_mib < MIN_RESIDENT_RATIO * guest.memory_mib * guest.resident_ratio
            ):
                detail = (
                    f"guest {guest_id} has {resident_mib:.1f} of {guest.memory_mib} MiB resident"
                )
                yield Finding("G2", timeline.run.finished, detail, guest_id)


def replay_writes(guest_id: str, evidence: GuestEvidence, unit: str = "block") -> Iterator[Finding]:
    pages: dict[int, int] = {}
    blocks: dict[int, int] = {}
    unacknowledged: set[tuple[int, int]] = set()  # Block writes that may or may not have landed.
    for item in evidence.get_exchanges():
        kind, promise, problem = item.kind, "G2", ""
        if item.latency_s == UNANSWERED or (item.error and kind == ExchangeKind.WRITE_BLOCK):
            if kind == ExchangeKind.WRITE_BLOCK:
                unacknowledged.add((item.index, item.value))
            if item.error:
                promise, problem = "G3", f"a write failed: {os.strerror(item.error)}"
        elif kind == ExchangeKind.WRITE_PAGE:
            pages[item.index] = item.value
        elif kind == ExchangeKind.WRITE_BLOCK:
            blocks[item.index] = item.value
        elif kind == ExchangeKind.READ_PAGE:
            problem = _compare_read(f"page {item.index}", item, pages.get(item.index, 0))
        elif kind == ExchangeKind.CHECK_MEMORY:
            if item.index:
                problem = f"{item.index} pages differ from what it wrote"
            elif item.value != sum((index + 1) * value for index, value in pages.items()):
                problem = "its memory lacks an acknowledged page write"
        elif kind in (ExchangeKind.READ_BLOCK, ExchangeKind.READ_STORAGE):
            source = "through the guest" if kind == ExchangeKind.READ_BLOCK else "from storage"
            if item.error or (item.index, item.value) not in unacknowledged:
                name = f"{unit} {item.index}, read {source},"
                promise, problem = "G3", _compare_read(name, item, blocks.get(item.index, 0))
        if problem:  # Storage must be right even after the guest's host has lost power.
            subject = "" if kind == ExchangeKind.READ_STORAGE else guest_id
            yield Finding(promise, item.sent, f"guest {guest_id}: {problem}", subject)


def _compare_read(name: str, read: Exchange, expected: int) -> str:
    if read.error == errno.EBADMSG:
        return f"{name} is corrupt"
    if read.error:
        return f"{name} failed: {os.strerror(read.error)}"
    return "" if read.value == expected else f"{name} holds write {read.value}, not {expected}"


def find_lost_pings(evidence: GuestEvidence) -> Iterator[Delay]:
    times, round_trips = evidence.get_pings()
    if not times or 0 <= min(round_trips) <= max(round_trips) <= PING_TIMEOUT_S:
        return
    for sent, round_trip_s in zip(times, round_trips, strict=True):
        if not 0 <= round_trip_s <= PING_TIMEOUT_S:
            wait_s = max(round_trip_s, PING_TIMEOUT_S)
            yield Delay(
                sent, sent + wait_s, wait_s, PING_TIMEOUT_S, "network", "", round_trip_s < 0
            )


def _find_losses(
    guest_id: str, evidence: GuestEvidence, faults: FaultModel
) -> Iterator[tuple[float, int, Delay, bool]]:
    """Yield the time, count and delay of lost pings, and whether a fault excuses them."""
    windows = faults.get_network_windows(guest_id)
    for delay in find_lost_pings(evidence):
        yield delay.start, 1, delay, overlaps_any(windows, delay.start, delay.start)
    for previous, sample in zip(evidence.statuses, evidence.statuses[1:], strict=False):
        if (count := sample.peer_lost_count - previous.peer_lost_count) > 0:
            both_windows = windows + faults.get_network_windows(sample.peer_id)
            period = (previous.time - PING_TIMEOUT_S, sample.time)
            excused = overlaps_any(both_windows, *period)
            excused |= faults.lost_guests.get(sample.peer_id, sample.time) < sample.time
            delay = Delay(*period, PING_TIMEOUT_S, PING_TIMEOUT_S, "network", sample.peer_id, True)
            yield sample.time - PING_TIMEOUT_S, count, delay, excused


def check_pings(timeline: Timeline, faults: FaultModel) -> Iterator[Finding]:
    """G5."""
    interval_s = timeline.run.scenario.probes.ping_interval_s
    for guest_id, evidence in timeline.evidence.items():
        losses: dict[str, list[tuple[float, int, Delay]]] = {}
        for time, count, delay, excused in _find_losses(guest_id, evidence, faults):
            if not excused:
                losses.setdefault(delay.peer_id, []).append((time, count, delay))
        for peer_id, items in losses.items():
            path = f"from guest {guest_id} to {peer_id}" if peer_id else f"to guest {guest_id}"
            hosts = "/".join(
                item.node for item in timeline.guest_chains.get(peer_id or guest_id, [])
            )
            times, counts, delays = zip(*items, strict=True)
            total, last = sum(counts), timeline.format_time(times[-1])
            detail = f"{total} pings {path} on {hosts} were lost, until {last}"
            yield Finding("G5", times[0], detail, guest_id, times[-1], delays)
        if evidence.first_reply_at is not None:
            expected_count = (evidence.stopped_at - evidence.first_reply_at) / interval_s
            if (count := len(evidence.get_pings()[0])) < MIN_PING_RATIO * expected_count - 1:
                detail = f"guest {guest_id} got {count} of {expected_count:.0f} pings"
                yield Finding(MISSING_EVIDENCE, evidence.stopped_at, detail)
    for guest_id in timeline.guests.keys() - timeline.evidence.keys():
        yield Finding(MISSING_EVIDENCE, timeline.run.finished, f"guest {guest_id} was not probed")


def count_pings(timeline: Timeline, faults: FaultModel) -> Pings:
    sent_count = lost_count = excused_count = 0
    for guest_id, evidence in timeline.evidence.items():
        sent_count += len(evidence.get_pings()[0])
        if evidence.statuses:
            sent_count += (
                evidence.statuses[-1].peer_sent_count - evidence.statuses[0].peer_sent_count
            )
        for time, count, _, excused in _find_losses(guest_id, evidence, faults):
            lost_count += count
            excused_count += count * (excused or faults.lost_guests.get(guest_id, time) < time)
    return Pings(sent_count, lost_count, excused_count)


def check_connections(timeline: Timeline, faults: FaultModel) -> Iterator[Finding]:
    """G6. No fault excuses a broken connection; one on the data path excuses a delay."""
    for guest_id, evidence in timeline.evidence.items():
        for time, error in evidence.connection_failures[:1]:
            detail = f"a connection to guest {guest_id} failed: {error}"
            yield Finding("G6", time, detail, guest_id, evidence.connection_failures[-1][0])
        memory_checked_at = 0.0
        for item in evidence.get_exchanges():
            if item.kind == ExchangeKind.CHECK_MEMORY and item.latency_s != UNANSWERED:
                memory_checked_at = item.sent
            elif item.kind == ExchangeKind.ECHO and item.error:
                yield Finding("G6", item.sent, f"guest {guest_id} echoed other bytes", guest_id)
            elif not 0 <= item.latency_s <= MAX_CONNECTION_STALL_S:
                yield from _check_stall(guest_id, item, faults)
        connected = evidence.first_reply_at is not None and not evidence.connection_failures
        windows = faults.get_disk_windows(guest_id)
        if (
            connected
            and memory_checked_at < evidence.stopped_at
            and not overlaps_any(windows, evidence.stopped_at, evidence.stopped_at)
        ):
            detail = f"guest {guest_id} has no final memory check"
            yield Finding(MISSING_EVIDENCE, evidence.stopped_at, detail, guest_id)


def _check_stall(guest_id: str, item: Exchange, faults: FaultModel) -> Iterator[Finding]:
    is_disk = item.kind in _DISK_KINDS
    windows = faults.get_disk_windows(guest_id) if is_disk else faults.get_network_windows(guest_id)
    if not overlaps_any(windows, item.sent, item.sent + MAX_CONNECTION_STALL_S):
        outcome = "failed" if item.latency_s == UNANSWERED else f"took {item.latency_s:.1f} s"
        detail = f"{ExchangeKind(item.kind).name} on guest {guest_id} {outcome}"
        wait_s = max(item.latency_s, MAX_CONNECTION_STALL_S)
        delay = Delay.from_duration(
            item.sent, wait_s, MAX_CONNECTION_STALL_S, "disk" if is_disk else "network"
        )
        yield Finding("G3" if is_disk else "G6", item.sent, detail, guest_id, delays=(delay,))
