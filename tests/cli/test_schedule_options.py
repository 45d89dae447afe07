"""The options for windows and tenants, from the command line to the request."""

import datetime

import click
import pytest

from hitless.cli.policy_options import build_change, build_policy
from hitless.cli.upgrade import change_limits

NIGHTS = "Mon-Fri 22:00-06:00 Europe/Berlin"


def parse_options(*arguments):
    return change_limits.make_context("set", list(arguments)).params


async def test_the_window_counts_from_the_start_time_in_either_order():
    day = datetime.date.today() + datetime.timedelta(days=3)
    start = datetime.datetime.combine(day, datetime.time(20))
    options = parse_options("--window", "23:30", "--start-at", start.isoformat())
    policy = await build_policy(None, options, "upgrade")
    window = policy.find_window(0)
    assert (window.start, window.end) == (start.timestamp(), start.timestamp() + 12600)
    change, window_end = await build_change(None, options)
    assert change.get_changes() == {"start_time": start.timestamp(), "window_s": 12600}
    assert window_end is None


async def test_each_option_becomes_a_field_of_the_change():
    options = parse_options(
        *("--schedule", NIGHTS, "--notice", "0s", "--unmigratable-guests", "postpone-reboot"),
        *("--blackout", f"db={NIGHTS}", "--blackout", "db=9:00-17:00 UTC", "--blackout", "old="),
    )
    assert (await build_change(None, options))[0].get_changes() == {
        "schedule": (NIGHTS,),
        "blackouts": {"db": (NIGHTS, "9:00-17:00 UTC"), "old": ()},
        "notice_s": 0,
        "unmigratable_guests": "postpone_reboot",
    }


@pytest.mark.parametrize(
    ("arguments", "message"),
    [
        (("--window", "8h", "--schedule", NIGHTS), "only one of them"),
        (("--schedule", "22:00-06:00"), "needs a time zone"),
        (("--blackout", NIGHTS), "NAME=PERIOD"),
        (("--blackout", "db=weekdays"), "is not a period"),
        (("--start-at", "2001-01-01T22:00"), "within the next 30 days"),
    ],
)
def test_a_bad_option_is_a_usage_error(arguments, message):
    with pytest.raises(click.UsageError, match=message):
        parse_options(*arguments)
