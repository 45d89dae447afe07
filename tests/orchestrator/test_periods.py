"""The syntax of periods, and their intervals across daylight saving time."""

import datetime
import itertools

import pytest

from hitless.orchestrator.model.periods import format_utc, iterate_intervals, parse_period
from hitless.orchestrator.model.policy import Policy


def to_unix_s(text):
    return datetime.datetime.fromisoformat(f"{text}Z").timestamp()


def list_intervals(period, after, count, **options):
    intervals = itertools.islice(iterate_intervals([period], to_unix_s(after), **options), count)
    return [f"{format_utc(item.start)[5:16]}/{format_utc(item.end)[5:16]}" for item in intervals]


def test_a_nightly_period_keeps_its_clock_times_across_daylight_saving_time():
    period = "22:00-06:00 Europe/Berlin"
    assert list_intervals(period, "2027-03-27T01:00", 3) == [
        "03-26 21:00/03-27 05:00",
        "03-27 21:00/03-28 04:00",
        "03-28 20:00/03-29 04:00",
    ]
    assert list_intervals(period, "2027-10-30T12:00", 2) == [
        "10-30 20:00/10-31 05:00",
        "10-31 21:00/11-01 05:00",
    ]


@pytest.mark.parametrize(
    ("times", "day", "narrow", "wide"),
    [
        ("00:00-02:30", "03-27", "03-27 23:00/03-28 00:30", "03-27 23:00/03-28 01:30"),
        ("02:30-05:00", "03-27", "03-28 01:30/03-28 03:00", "03-28 00:30/03-28 03:00"),
        ("00:00-02:30", "10-30", "10-30 22:00/10-31 00:30", "10-30 22:00/10-31 01:30"),
        ("02:30-05:00", "10-30", "10-31 01:30/10-31 04:00", "10-31 00:30/10-31 04:00"),
        ("02:10-02:50", "03-27", "03-29 00:10/03-29 00:50", "03-28 00:10/03-28 01:50"),
    ],
)
def test_a_skipped_or_repeated_time_narrows_a_window_and_widens_a_blackout(
    times, day, narrow, wide
):
    period, after = f"{times} Europe/Berlin", f"2027-{day}T12:00"
    assert list_intervals(period, after, 1) == [narrow]
    assert list_intervals(period, after, 1, is_wide=True) == [wide]


@pytest.mark.parametrize(
    ("days", "expected"),
    [("Mon-Fri", {0, 1, 2, 3, 4}), ("fri-mon", {4, 5, 6, 0}), ("Tue, Sat-Sun", {1, 5, 6})],
)
def test_weekdays(days, expected):
    assert parse_period(f" {days}  9:00\N{EN DASH}17:00 UTC\n").weekdays == expected


def test_the_days_are_those_of_the_start():
    assert list_intervals("Fri 22:00-06:00 UTC", "2027-01-16T05:00", 2) == [
        "01-15 22:00/01-16 06:00",
        "01-22 22:00/01-23 06:00",
    ]


def test_a_single_period_has_a_zone_or_offsets():
    expected = ["01-31 21:00/02-01 05:00"]
    for period in (
        "2030-01-31T22:00/2030-02-01T06:00 Europe/Berlin",
        "2030-01-31T22:00+01:00/2030-02-01T05:00Z",
    ):
        assert list_intervals(period, "2027-01-01T00:00", 2) == expected


@pytest.mark.parametrize(
    ("period", "message"),
    [
        ("22:00-06:00", "needs a time zone"),
        ("2030-01-31T22:00/2030-02-01T06:00", "needs a time zone"),
        ("22:00-06:00 Europe/Atlantis", "no IANA time zone"),
        ("22:00-06:00 Europe", "no IANA time zone"),
        ("22:00-06:00 localtime", "no IANA time zone"),
        ("22:00-22:00 UTC", "is empty"),
        ("22:60-23:00 UTC", "no time of day"),
        ("2030-02-01T06:00/2030-01-31T22:00 UTC", "not after its start"),
        ("2030-12-24/2030-12-26 UTC", "no time of day"),
        ("2030-01-01T00:00/9999-12-31T23:59 America/New_York", "from 1971 to 4999"),
        ("nightly", "is not a period"),
    ],
)
def test_a_bad_period_is_refused_with_its_cause(period, message):
    with pytest.raises(ValueError, match=message):
        parse_period(period)


def test_adjoining_periods_form_one_window_that_the_start_time_clips():
    schedule = ("Fri 22:00-24:00 UTC", "Sat-Sun 00:00-24:00 UTC", "Sun 23:00-06:00 UTC")
    start_time = to_unix_s("2027-01-15T23:00")
    window = Policy(schedule=schedule, start_time=start_time).find_window(start_time - 9e5)
    assert (window.start, window.end) == (start_time, to_unix_s("2027-01-18T06:00"))


def test_a_schedule_without_a_gap_has_consecutive_windows():
    policy = Policy(schedule=("00:00-24:00 UTC",))
    first = policy.find_window(to_unix_s("2027-01-15T12:00"))
    assert policy.find_window(first.end, first.end).start == first.end
