import datetime

import pytest

from hitless.cli.durations import parse_duration, parse_window
from hitless.cli.formatting import format_duration
from hitless.protocol.escaping import escape_controls

NOW = datetime.datetime(2030, 1, 30, 22, 0)


@pytest.mark.parametrize(
    ("text", "expected_s"), [("0", 0), ("90s", 90), ("1h30m", 5400), ("1.5m", 90), ("250ms", 0.25)]
)
def test_duration_is_parsed_and_formatted(text, expected_s):
    assert parse_duration(text) == expected_s
    assert parse_duration(format_duration(expected_s)) == pytest.approx(expected_s, abs=0.051)


@pytest.mark.parametrize("text", ["8h", "06:00", "2030-01-31T06:00"])
def test_window_is_a_duration_or_an_end_time(text):
    window = parse_window(text, NOW)
    assert window.duration_s == 8 * 3600
    assert window.end == (None if text == "8h" else NOW.timestamp() + 8 * 3600)


@pytest.mark.parametrize("text", ["", "8", "-5m", "5 m", "nan", "99d", "25:00", "2020-01-01T06:00"])
def test_invalid_window_is_named_in_the_error(text):
    with pytest.raises(ValueError, match=repr(text)):
        parse_window(text, NOW)


def test_control_characters_do_not_reach_the_terminal():
    assert escape_controls("a\x1b[2J\nb\u202e") == "a\\x1b[2J b\\u202e"
