"""Windows and blackouts near each change of a UTC offset, compared with a local wall clock."""

import datetime
import itertools
import random
import zoneinfo

import pytest

from hitless.orchestrator.model.periods import iterate_intervals

DAY_NAMES = ("Mon", "Tue", "Wed", "Thu", "Fri", "Sat", "Sun")
STEP_S, DAY_S = 900, 86400
CHANGES = [
    ("Europe/Berlin", "2030-03-31"),
    ("Europe/Berlin", "2030-10-27"),
    ("America/Santiago", "2023-04-02"),  # Midnight returns to the previous day.
    ("America/Santiago", "2023-09-03"),  # Midnight is skipped.
    ("America/Havana", "2023-11-05"),
    ("America/Nuuk", "2024-03-30"),  # The last hour of a day is skipped.
    ("Australia/Lord_Howe", "2023-04-02"),  # By 30 minutes.
    ("Antarctica/Troll", "2023-10-29"),  # By two hours.
]


def is_on_wall_clock(unix_s, zone, weekdays, start_s, end_s):
    now = datetime.datetime.fromtimestamp(unix_s, zoneinfo.ZoneInfo(zone))
    clock_s = 3600 * now.hour + 60 * now.minute
    if start_s < end_s:
        return now.weekday() in weekdays and start_s <= clock_s < end_s
    if clock_s >= start_s:
        return now.weekday() in weekdays
    return clock_s < end_s and (now.weekday() - 1) % 7 in weekdays


def is_covered(period, unix_s, *, is_wide):
    return next(iterate_intervals([period], unix_s, is_wide=is_wide)).start <= unix_s


@pytest.mark.parametrize(("zone", "date"), CHANGES)
def test_window_is_within_the_wall_clock_s_period_and_a_blackout_covers_it(zone, date):
    generator = random.Random(zone + date)
    midnight = datetime.datetime.fromisoformat(date).replace(tzinfo=zoneinfo.ZoneInfo(zone))
    times = [midnight.timestamp() + index * STEP_S for index in range(-96, 192)]
    clock_times_s = [index * 1800 % DAY_S for index in range(-4, 9)]
    for start_s, end_s in generator.sample(list(itertools.permutations(clock_times_s, 2)), 40):
        weekdays = generator.sample(range(7), generator.choice([1, 4, 7]))
        start, end = (f"{value // 3600}:{value % 3600 // 60:02}" for value in (start_s, end_s))
        period = f"{','.join(DAY_NAMES[index] for index in weekdays)} {start}-{end} {zone}"
        uncertain_count = 0
        for unix_s in times:
            is_inside = is_on_wall_clock(unix_s, zone, weekdays, start_s, end_s)
            is_open, is_blocked = (is_covered(period, unix_s, is_wide=b) for b in (False, True))
            assert is_open <= is_inside <= is_blocked, (period, unix_s)
            uncertain_count += is_open != is_blocked
        assert uncertain_count * STEP_S <= 4 * 3600, period
