"""G8: security rules and address translations, against the acknowledged API state."""

from collections import defaultdict
from collections.abc import Iterator

from hitless_lab.checker.faults import FaultModel
from hitless_lab.checker.findings import Delay, Finding, describe_missed_deadline
from hitless_lab.checker.guests import find_lost_pings
from hitless_lab.checker.history import format_rule, format_translation
from hitless_lab.checker.limits import MAX_RULE_DELAY_S, PING_TIMEOUT_S, TOGGLED_PORTS
from hitless_lab.checker.timeline import Timeline, get_lifetime, overlaps_any

_TOGGLED_RULES = [format_rule(protocol, port, port) for protocol, port in TOGGLED_PORTS]


def check_rules(timeline: Timeline, faults: FaultModel) -> Iterator[Finding]:
    history, end = timeline.history, timeline.run.finished
    changes = sorted(history.rule_changes, key=lambda item: item.acknowledged_at)
    open_ids = {key for key, value in {c.guest_id: c.permitted for c in changes}.items() if value}
    unknown_ids = {c.server_id for c in history.calls if c.kind == "put_rules" and not c.succeeded}
    undeleted_ids = {c.server_id for c in history.calls if c.kind == "delete" and not c.succeeded}
    yield from _check_changes(timeline, faults)
    yield from _check_installed_rules(timeline, faults, open_ids, unknown_ids)
    for guest_id, evidence in timeline.evidence.items():
        # The count is cumulative, so the first sample of each value dates a probe.
        count_times = {s.denied_count: s.time for s in evidence.statuses[::-1] if s.denied_count}
        if times := [*evidence.denied_replies, *count_times.values()]:
            detail = f"a denied probe reached guest {guest_id}"
            yield Finding("G8", min(times), detail, last_time=max(times))
        if evidence.answered_after_delete and guest_id not in undeleted_ids:
            yield Finding("G8", end, f"deleted guest {guest_id} still answers")
        if evidence.raw_port_open in (None, guest_id in open_ids) or guest_id in unknown_ids:
            continue
        if not _is_isolated(timeline, faults, guest_id, evidence.stopped_at - 1, end):
            state = "open" if evidence.raw_port_open else "closed"
            detail = f"a port of guest {guest_id} is {state}, against its acknowledged rules"
            # If its pings went unanswered too, the probes of the port may only have been lost.
            losses = () if evidence.raw_port_open else find_lost_pings(evidence)
            delays = tuple(item for item in losses if item.end > timeline.run.load_stopped)
            yield Finding("G8", end, detail, guest_id, delays=delays)


def _check_changes(timeline: Timeline, faults: FaultModel) -> Iterator[Finding]:
    for change in timeline.history.rule_changes:
        guest_id, start, applied_at = change.guest_id, change.acknowledged_at, change.applied_at
        name = f"a rule change of guest {guest_id}"
        for protocol in change.surviving_flows:
            detail = f"a {protocol} flow to guest {guest_id} outlived its rule"
            yield Finding("G8", change.checked_until, detail, guest_id)
        if applied_at is None:
            if not _is_isolated(timeline, faults, guest_id, start, change.checked_until):
                detail, end = f"{name} took over {MAX_RULE_DELAY_S:g} s", change.checked_until
                delay = describe_missed_deadline(start, start + MAX_RULE_DELAY_S, end)
                yield Finding("G8", end, detail, guest_id, delays=(delay,))
        elif change.reachable != change.permitted:
            windows = faults.get_network_windows(guest_id)
            if change.reachable or not overlaps_any(windows, applied_at, applied_at):
                detail = f"{name} is shown as applied, but has no effect"
                # Without an answer, the probe of a permitted port may only have been lost.
                loss = Delay.from_duration(applied_at, PING_TIMEOUT_S, PING_TIMEOUT_S, "network")
                delays = () if change.reachable else (loss._replace(is_loss=True),)
                yield Finding("G8", applied_at, detail, guest_id, delays=delays)


def _check_installed_rules(
    timeline: Timeline, faults: FaultModel, open_ids: set[str], unknown_ids: set[str]
) -> Iterator[Finding]:
    history, end = timeline.history, timeline.run.finished
    deleted_at = {call.server_id: call.finished for call in history.calls if call.kind == "delete"}
    translations, rules_by_host = set[str](), defaultdict[str, set[str]](set)
    # Not the end of the run, which follows the listing by as long as the messages take to decode.
    listed_at = min((item.listed_at for item in history.installed_rules), default=end)
    ignored_addresses, settled_before = set[str](), listed_at - MAX_RULE_DELAY_S
    ignored_addresses |= {item for item, time in history.probe_addresses if time > settled_before}
    for guest_id, guest in timeline.guests.items():
        processes = timeline.guest_processes.get(guest_id, [])
        hosts = [item.node for item in processes if item.exited is None]
        in_transition = guest_id in unknown_ids or deleted_at.get(guest_id, 0) > settled_before
        in_transition |= guest_id in timeline.open_moves
        if in_transition or len(hosts) != (0 if guest_id in deleted_at else 1):  # See A2.
            ignored_addresses |= {guest.address, guest.floating_address}
        elif hosts:
            translations.add(format_translation(guest.address, guest.floating_address))
            translations.add(format_translation(guest.floating_address, guest.address))
            rules = [*guest.rules, *_TOGGLED_RULES * (guest_id in open_ids)]
            rules_by_host[hosts[0]].update(f"{guest.address} {rule}" for rule in rules)
    for item in history.installed_rules:
        is_host = item.node in timeline.run.hosts
        expected = rules_by_host[item.node] if is_host else translations
        installed = {rule for rule in item.installed if rule.split()[0] not in ignored_addresses}
        windows = faults.get_delivery_windows({item.node})
        if installed != expected and not overlaps_any(windows, item.listed_at, item.listed_at):
            extra, missing = sorted(installed - expected)[:3], sorted(expected - installed)[:3]
            yield Finding("G8", end, f"{item.node} has the extra rules {extra} and lacks {missing}")


def _is_isolated(
    timeline: Timeline, faults: FaultModel, guest_id: str, start: float, end: float
) -> bool:
    processes = timeline.guest_processes.get(guest_id, [])
    hosts = {item.node for item in processes if get_lifetime(item).overlaps(start, end)}
    return overlaps_any(faults.get_delivery_windows(hosts), start, end)
