"""A run is invalid if a pause could have gone unseen, or if too many guests lacked a probe."""

import pytest
from msgspec.structs import replace

from hitless_lab.checker.history import EXCHANGE_ROW, ExchangeKind, Process
from hitless_lab.checker.verdict import build_report
from hitless_lab.report import Coverage, format_report
from tests.checker.histories import (
    add_exchange,
    add_maintenance,
    create_history,
    edit_pings,
    get_evidence,
    pause_guest,
)


def remove_pings(history, start, end, guest_id="a"):
    edit_pings(history, lambda time, delay: None if start < time < end else delay, guest_id)


def halve_ping_rate(history, start=14, end=17, guest_id="a"):
    def edit_ping(time, delay):
        return None if start < time < end and round(time * 100) % 2 else delay

    edit_pings(history, edit_ping, guest_id)


def edit_statuses(history, guest_id, start, end, **fields):
    evidence = get_evidence(history, guest_id)
    evidence.statuses = [
        replace(item, **fields) if start < item.time <= end else item for item in evidence.statuses
    ]


def halve_peer_rate(history):
    for sample in get_evidence(history, "b").statuses[30:]:
        sample.peer_sent_count -= round((sample.time - 15) * 50)


def remove_disk_reads(history, is_removed):
    evidence = get_evidence(history)
    evidence.exchanges = b"".join(
        EXCHANGE_ROW.pack(*item)
        for item in evidence.get_exchanges()
        if item.kind != ExchangeKind.READ_BLOCK or not is_removed(item.sent)
    )


def hide_pause_before_slow_ping(history):
    pause_guest(history, 15.1, 0.24)
    remove_pings(history, 15.095, 15.175)


def hide_pause_behind_one_skipped_ping(history):
    pause_guest(history, 15.1, 0.205)
    remove_pings(history, 15.095, 15.105)


def hide_pause_in_two_gaps(history):
    remove_pings(history, 15.1, 15.22)
    remove_pings(history, 15.5, 15.62)


def hide_pause_in_migration(history):
    pause_guest(history, 25, 0.6, "b")
    remove_pings(history, 24.995, 25.195, "b")


def assert_invalid(history, text):
    report = build_report(history)
    assert report.result == "invalid"
    assert [text in reason for reason in report.invalid_reasons] == [True], report.invalid_reasons


def test_intact_history_lacks_no_probe():
    coverage = build_report(create_history()).probe_coverage

    assert {kind: item.expected_count for kind, item in coverage.items()} == {
        "handoff_pings": 1,
        "handoff_peer_pings": 1,
        "handoff_clock_samples": 1,
        "handoff_disk_reads": 1,
        "network_pings": 2,
        "network_peer_pings": 2,
    }
    assert not any(item.missing_count for item in coverage.values())


@pytest.mark.parametrize(
    ("text", "defect"),
    [
        ("pings of guest a could hide 250 ms", hide_pause_before_slow_ping),
        ("pings of guest a could hide 215 ms", hide_pause_behind_one_skipped_ping),
        ("pings of guest a could hide 242 ms", hide_pause_in_two_gaps),
        ("pings of guest b could hide 610 ms", hide_pause_in_migration),
        (
            "disk reads of guest a could hide 250 ms",
            lambda h: remove_disk_reads(h, lambda time: 15.21 < time < 15.44),
        ),
    ],
)
def test_gap_that_could_hide_a_pause_makes_the_run_invalid(text, defect):
    history = create_history()
    defect(history)

    assert_invalid(history, text)


def test_gap_that_cannot_hide_a_pause_is_accepted():
    history = create_history()
    remove_pings(history, 15.1, 15.29)

    assert build_report(history).result == "pass"


def test_slow_write_is_no_gap_in_the_disk_reads():
    history = create_history()
    remove_disk_reads(history, lambda time: time > 15.5)
    evidence = get_evidence(history)
    final_rows = evidence.exchanges[-2 * EXCHANGE_ROW.size :]
    evidence.exchanges = evidence.exchanges.removesuffix(final_rows)
    add_exchange(history, 15.5, 0.6, ExchangeKind.WRITE_BLOCK, 0, 1, 4)
    evidence.exchanges += final_rows

    assert build_report(history).result == "pass"


@pytest.mark.parametrize(
    ("text", "defect"),
    [
        ("handoff lacked fast pings from outside", halve_ping_rate),
        ("handoff lacked fast pings from another", halve_peer_rate),
        ("from another guest", lambda h: edit_statuses(h, "b", 15, 15.5, peer_id="")),
        ("clock samples", lambda h: edit_statuses(h, "a", 15.5, 16, sampled=False)),
        ("clock samples", lambda h: edit_statuses(h, "a", 15, 15.5, max_gap_s=0)),
        ("disk reads", lambda h: remove_disk_reads(h, lambda time: round(time * 20) % 3)),
    ],
)
def test_handoff_without_a_kind_of_probe_makes_the_run_invalid(text, defect):
    history = create_history()
    defect(history)

    assert_invalid(history, text)


def test_probes_are_required_in_the_maintenance_before_the_handoff():
    history = create_history()
    index = next(index for index, entry in enumerate(history.journal) if entry.time == 15)
    history.journal[index] = replace(history.journal[index], time=14.2)
    edit_statuses(history, "a", 14, 14.5, sampled=False)

    assert_invalid(history, "clock samples")


@pytest.mark.parametrize(("deleted_at", "is_expected"), [(14.7, True), (14.9, False)])
def test_guest_whose_prober_is_deleted_needs_another_within_150_ms(deleted_at, is_expected):
    history = create_history()
    prober = get_evidence(history, "b")
    prober.stopped_at, prober.statuses = deleted_at, prober.statuses[:30]

    coverage = build_report(history).probe_coverage

    assert coverage.get("handoff_peer_pings") == (Coverage(1, 1) if is_expected else None)


@pytest.mark.parametrize(("replaced_at", "missing_count"), [(15.3, 0), (26, 1)])
def test_prober_need_not_send_while_its_own_process_is_replaced(replaced_at, missing_count):
    history = create_history()
    history.processes[-2].exited, history.processes[-1].started = replaced_at, replaced_at - 0.1
    edit_statuses(history, "b", 15, 15.5, max_gap_s=0.19)
    for sample in get_evidence(history, "b").statuses[30:]:
        sample.peer_sent_count -= 19

    coverage = build_report(history).probe_coverage

    assert coverage["handoff_peer_pings"].missing_count == missing_count


def test_one_of_two_network_maintenances_without_fast_pings_is_invalid():
    def keep_slow_ping(time, delay):
        return None if 16.9 < time < 18.1 and abs(time - 17.5) > 0.001 else delay

    history = create_history()
    add_maintenance(history, "network-0", 17, 18)
    for guest_id in "ab":
        edit_pings(history, keep_slow_ping, guest_id)
    report = build_report(history)
    assert report.result == "invalid"
    assert "only 0 guests got fast pings while network-0" in str(report.invalid_reasons)


def test_network_maintenance_requires_the_probes_of_its_whole_sample():
    history = create_history()
    add_maintenance(history, "network-0", 17, 18)
    for start in (13, 17):
        halve_ping_rate(history, start, start + 1)
        edit_statuses(history, "b", start, start + 0.5, peer_id="")

    reasons = build_report(history).invalid_reasons

    assert len(reasons) == 2
    assert all("2 of 4 guests of a network node's sample" in reason for reason in reasons)


def create_fleet_history(host_count, unsampled_count):
    """Add hosts that hand off one guest each at 15 s, the first ones without clock samples."""
    history = create_history()
    for index in range(1, host_count):
        host, guest_id = f"host-1{index}", f"guest-{index}"
        history.guests.append(replace(history.guests[0], guest_id=guest_id))
        history.evidence.append(replace(history.evidence[0], guest_id=guest_id))
        history.processes.append(Process(host, "guest", 10, -5, guest_id=guest_id))
        history.run.hosts[host] = history.run.hosts["host-0"]
        add_maintenance(history, host, 15, 16)
        if index <= unsampled_count:
            edit_statuses(history, guest_id, 15, 16, sampled=False)
    return history


@pytest.mark.parametrize(
    ("host_count", "unsampled_count", "is_invalid"),
    [(3, 1, False), (5, 2, True), (199, 2, True), (200, 2, False)],
)
def test_over_one_percent_in_several_maintenances_is_invalid(
    host_count, unsampled_count, is_invalid
):
    report = build_report(create_fleet_history(host_count, unsampled_count))

    assert report.probe_coverage["handoff_clock_samples"] == Coverage(host_count, unsampled_count)
    assert f"handoff_clock_samples: {unsampled_count} of {host_count}" in format_report(report)
    assert any("clock samples" in reason for reason in report.invalid_reasons) == is_invalid
