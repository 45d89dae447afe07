"""Parses durations such as 90s, 5m and 1h30m, times, and periods."""

import datetime
import re
from collections.abc import Callable
from typing import Any, NamedTuple

import click

from hitless.orchestrator.model.periods import parse_period
from hitless.orchestrator.model.policy import MAX_DURATION_S

_UNIT_SECONDS = {"ms": 0.001, "s": 1, "m": 60, "h": 3600, "d": 86400}
_TERM = r"(\d+(?:\.\d+)?)(ms|s|m|h|d)"


class Window(NamedTuple):
    duration_s: float
    end: float | None = None  # A Unix time, if the operator gave one.


def parse_duration(text: str) -> float:
    if re.fullmatch(r"\d+(\.\d+)?", text):
        text += "s"
    if not re.fullmatch(f"(?:{_TERM})+", text):
        raise ValueError(f"{text!r} is not a duration such as 90s, 5m or 1h30m")
    seconds = sum(float(number) * _UNIT_SECONDS[unit] for number, unit in re.findall(_TERM, text))
    if seconds > MAX_DURATION_S:
        raise ValueError(f"{text!r} exceeds {MAX_DURATION_S // 86400}d")
    return float(seconds)


def parse_window(text: str, now: datetime.datetime) -> Window:
    """Accept a duration, the next HH:MM in local time, or an ISO 8601 date and time."""
    if text != "0" and re.fullmatch(r"[\d.]+", text):
        raise ValueError(f"{text!r} has no unit; write {text}h, {text}m or a time such as 06:00")
    if ":" not in text:
        return Window(parse_duration(text))
    end = parse_time(text, now)
    return Window(end - now.timestamp(), end)


def parse_time(text: str, now: datetime.datetime) -> float:
    """Return the Unix time of the next HH:MM in local time, or of an ISO 8601 date and time."""
    try:
        if match := re.fullmatch(r"(\d{1,2}):(\d\d)", text):
            end = datetime.datetime.combine(now.date(), datetime.time(int(match[1]), int(match[2])))
            if end.timestamp() <= now.timestamp():
                end += datetime.timedelta(days=1)
        else:
            end = datetime.datetime.fromisoformat(text)
        seconds = end.timestamp() - now.timestamp()
    except (ValueError, OverflowError):
        raise ValueError(f"{text!r} is not a time such as 06:00 or 2030-01-31T06:00") from None
    if not 0 < seconds <= MAX_DURATION_S:
        raise ValueError(f"{text!r} is not within the next {MAX_DURATION_S // 86400} days")
    return end.timestamp()


def check_period(text: str) -> str:
    parse_period(text)
    return text


class _ParsedType(click.ParamType):  # type: ignore[type-arg, unused-ignore]
    def __init__(self, name: str, parse: Callable[[str], object]) -> None:
        self.name = name
        self._parse = parse

    def convert(self, value: str, param: click.Parameter | None, ctx: click.Context | None) -> Any:
        try:
            return self._parse(value)
        except ValueError as error:
            self.fail(str(error), param, ctx)


DURATION = _ParsedType("duration", parse_duration)
PERIOD = _ParsedType("period", check_period)
TIME = _ParsedType("time", lambda text: parse_time(text, datetime.datetime.now()))
