"""Periods of time, in which windows and blackouts are written.

    Mon-Fri 22:00-06:00 Europe/Berlin                   weekly; the days are those of its start
    2030-01-31T22:00/2030-02-01T06:00 Europe/Berlin     once; with UTC offsets it needs no zone

A clock time that daylight saving time skips or repeats has two readings. A window takes the
narrower interval, and a blackout the wider one.
"""

import datetime
import functools
import heapq
import itertools
import re
import zoneinfo
from collections.abc import Iterable, Iterator
from typing import NamedTuple

import msgspec

_DAY_NAMES = ("mon", "tue", "wed", "thu", "fri", "sat", "sun")
_DAY = f"(?:{'|'.join(_DAY_NAMES)})"
_TIME = r"[0-9]{1,2}:[0-9]{2}(?::[0-9]{2})?"
_WEEKLY_PATTERN = re.compile(
    rf"(?:({_DAY}(?:-{_DAY})?(?:, ?{_DAY}(?:-{_DAY})?)*) )?({_TIME}) ?- ?({_TIME})(?: (\S+))?",
    re.IGNORECASE,
)
_SINGLE_PATTERN = re.compile(r"([0-9]{4}-[^ /]+)/([0-9]{4}-[^ /]+)(?: (\S+))?")
_DAY_S = 86400
_MIN_YEAR, _MAX_YEAR = 1971, 4999  # Within the policy's Unix times, in any zone.
_MAX_MERGED_S = 30 * _DAY_S  # Periods that cover every day would otherwise never end.


class Interval(msgspec.Struct, frozen=True, order=True):
    """In Unix time. It includes `start`, and excludes `end`."""

    start: float
    end: float


class Period(NamedTuple):
    start: datetime.datetime  # Of a weekly period, only the clock times and the duration count.
    end: datetime.datetime
    weekdays: frozenset[int] = frozenset()  # Empty if it does not recur.


@functools.lru_cache(maxsize=16384)
def parse_period(text: str) -> Period:
    """Raises ValueError."""
    normalized = " ".join(text.replace("\N{EN DASH}", "-").split())
    try:
        if match := _WEEKLY_PATTERN.fullmatch(normalized):
            return _parse_weekly_period(*match.groups())
        if match := _SINGLE_PATTERN.fullmatch(normalized):
            return _parse_single_period(*match.groups())
    except ValueError as error:
        raise ValueError(f"period {text!r}: {error}") from None
    raise ValueError(
        f"{text!r} is not a period such as 'Mon-Fri 22:00-06:00 Europe/Berlin' or"
        " '2030-01-31T22:00/2030-02-01T06:00 UTC'"
    )


def _parse_weekly_period(days: str | None, start: str, end: str, zone: str | None) -> Period:
    midnight = datetime.datetime(2000, 1, 1, tzinfo=_load_zone(zone))
    start_s, end_s = _parse_clock_time_s(start), _parse_clock_time_s(end)
    if start_s in (end_s, _DAY_S):
        raise ValueError(f"it is empty or starts at {start}; write 00:00-24:00 for a whole day")
    end_s += _DAY_S * (end_s < start_s)
    weekdays: set[int] = set()
    for item in (days or "mon-sun").lower().split(","):
        indexes = [_DAY_NAMES.index(name) for name in item.strip().split("-")]
        weekdays.update((indexes[0] + n) % 7 for n in range((indexes[-1] - indexes[0]) % 7 + 1))
    first, last = (midnight + datetime.timedelta(seconds=value) for value in (start_s, end_s))
    return Period(first, last, frozenset(weekdays))


def _parse_clock_time_s(text: str) -> int:
    hours, minutes, seconds = (*map(int, text.split(":")), 0)[:3]
    total_s = 3600 * hours + 60 * minutes + seconds
    if minutes > 59 or seconds > 59 or total_s > _DAY_S:
        raise ValueError(f"{text} is no time of day")
    return total_s


def _parse_single_period(start: str, end: str, zone: str | None) -> Period:
    tzinfo = _load_zone(zone) if zone else None
    first, last = (
        moment if moment.tzinfo else moment.replace(tzinfo=tzinfo or _load_zone(zone))
        for moment in map(datetime.datetime.fromisoformat, (start, end))
    )
    if "T" not in end.upper():
        raise ValueError(f"the end {end} has no time of day; write {end}T00:00 for its start")
    if last.timestamp() <= first.timestamp():
        raise ValueError("its end is not after its start")
    if first.year < _MIN_YEAR or last.year > _MAX_YEAR:
        raise ValueError(f"its years must be from {_MIN_YEAR} to {_MAX_YEAR}")
    return Period(first, last)


def _load_zone(name: str | None) -> zoneinfo.ZoneInfo:
    if name is None:
        raise ValueError("it needs a time zone at its end, such as Europe/Berlin or UTC")
    try:
        if name != "localtime":  # It can differ between the servers.
            return zoneinfo.ZoneInfo(name)
    except (zoneinfo.ZoneInfoNotFoundError, OSError, ValueError):
        pass
    raise ValueError(f"{name!r} is no IANA time zone, such as Europe/Berlin or UTC")


def iterate_intervals(
    periods: Iterable[str], unix_s: float, *, is_wide: bool = False
) -> Iterator[Interval]:
    """Yield the occurrences of `periods` that end after `unix_s`, in the order of their starts."""
    occurrences = (_iterate_occurrences(parse_period(text), unix_s, is_wide) for text in periods)
    return (item for item in heapq.merge(*occurrences) if item.end > max(unix_s, item.start))


def _iterate_occurrences(period: Period, unix_s: float, is_wide: bool) -> Iterator[Interval]:
    if not period.weekdays:
        yield _resolve_interval(period.start, period.end, is_wide)
        return
    today = datetime.datetime.fromtimestamp(unix_s, period.start.tzinfo).date()
    for day_count in itertools.count((today - period.start.date()).days - 1):
        offset = datetime.timedelta(days=day_count)  # Adding it keeps the clock time.
        if (period.start + offset).weekday() in period.weekdays:
            yield _resolve_interval(period.start + offset, period.end + offset, is_wide)


def _resolve_interval(start: datetime.datetime, end: datetime.datetime, is_wide: bool) -> Interval:
    starts, ends = ([item.replace(fold=n).timestamp() for n in (0, 1)] for item in (start, end))
    return Interval(min(starts), max(ends)) if is_wide else Interval(max(starts), min(ends))


def merge_first_intervals(intervals: Iterator[Interval]) -> Interval | None:
    """Return the first of the sorted `intervals`, extended by those that overlap or adjoin it."""
    if (first := next(intervals, None)) is None:
        return None
    end = first.end
    for item in intervals:
        if item.start > min(end, first.start + _MAX_MERGED_S):
            break
        end = max(end, item.end)
    return Interval(first.start, end)


def format_utc(unix_s: float) -> str:
    return f"{datetime.datetime.fromtimestamp(unix_s, datetime.UTC):%Y-%m-%d %H:%M:%S} UTC"
