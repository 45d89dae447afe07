"""The options that set an operation's policy, and their conversion to one."""

import datetime
from collections.abc import Callable
from pathlib import Path
from typing import Any

import click
import msgspec

from hitless.cli.client import OperatorClient
from hitless.cli.durations import DURATION, PERIOD, TIME, Window, check_period, parse_window
from hitless.cli.options import yes_option
from hitless.cli.selection_options import SELECTION_OPTIONS, merge_budgets
from hitless.orchestrator.model.plan import Direction
from hitless.orchestrator.model.policy import DEFAULT_WINDOW_S, FailureBudget, Policy
from hitless.server.api.messages import ApplyRequest, PolicyChange, RollbackRequest

Decorator = Callable[[Callable[..., None]], Callable[..., None]]

_HOST_LIMIT = click.IntRange(min=1)


def _combine_options(*options: Decorator) -> Decorator:
    def decorate(command: Callable[..., None]) -> Callable[..., None]:
        for option in reversed(options):
            command = option(command)
        return command

    return decorate


def _parse_throttles(
    _context: click.Context, _option: click.Parameter, values: tuple[str, ...]
) -> dict[str, float] | None:
    try:
        return {pool: float(ratio) for pool, ratio in (item.split("=") for item in values)} or None
    except ValueError:
        raise click.BadParameter(f"expected POOL=RATIO, got {list(values)}") from None


def _parse_failure_budget(
    _context: click.Context, _option: click.Parameter, text: str | None
) -> int | str | None:
    try:
        value = int(text) if text and text.isdecimal() else text
        return None if value is None else msgspec.convert(value, FailureBudget)
    except ValueError:
        raise click.BadParameter(
            f"expected a count from 1 to 100000, or a percentage such as 2%, got {text!r}"
        ) from None


def _parse_window(
    context: click.Context, _option: click.Parameter, text: str | None
) -> Window | None:
    """It counts from --start-at, which is eager, and so parsed already."""
    if text is None:
        return None
    if context.params.get("schedule"):
        raise click.BadParameter("--schedule defines the windows; pass only one of them")
    start_time = context.params.get("start_time")
    start = datetime.datetime.fromtimestamp(start_time) if start_time else datetime.datetime.now()
    try:
        return parse_window(text, start)
    except ValueError as error:
        raise click.BadParameter(str(error)) from None


def _parse_blackouts(
    _context: click.Context, _option: click.Parameter, values: tuple[str, ...]
) -> dict[str, list[str]] | None:
    blackouts: dict[str, list[str]] = {}
    for value in values:
        name, _, period = map(str.strip, value.rpartition("="))
        if not name:
            raise click.BadParameter(f"expected NAME=PERIOD, got {value!r}")
        try:
            blackouts.setdefault(name, []).extend([check_period(period)] if period else [])
        except ValueError as error:
            raise click.BadParameter(str(error)) from None
    return blackouts or None


def _build_limit_options(*, has_defaults: bool) -> Decorator:
    """Each option's name but `window` is a field of Policy. None stands for "not given"."""

    def describe(text: str, default: str) -> str:
        return f"{text} Default: {default if has_defaults else 'unchanged'}.".strip()

    return _combine_options(
        click.option(
            "--max-hosts-in-maintenance", type=_HOST_LIMIT, metavar="N", help=describe("", "1")
        ),
        click.option("--max-hosts-in-maintenance-per-rack", type=_HOST_LIMIT, metavar="N"),
        click.option(
            "--max-deferred-hosts",
            metavar="N|N%",
            callback=_parse_failure_budget,
            help=describe("Go on without this many lost hosts, until they return.", "pause"),
        ),
        click.option(
            "--soak",
            "soak_s",
            type=DURATION,
            help=describe("How long a canary is observed.", "5m; 0 in a rollback"),
        ),
        click.option(
            "--ramp",
            "ramp_s",
            type=DURATION,
            help=describe(
                "The least time for the hosts after the canaries.",
                "--soak / 4, more above 400 hosts",
            ),
        ),
        click.option(
            "--copy-ahead-hosts",
            type=click.IntRange(0, 100_000),
            metavar="N",
            help=describe("Copy the guests of N hosts before their maintenance.", "0"),
        ),
        click.option(
            "--create-reserve",
            "create_reserve_ratio",
            type=click.FloatRange(0, 1),
            metavar="RATIO",
            help=describe("The share of each pool that drains leave for new guests.", "0.02"),
        ),
        click.option(
            "--window",
            metavar="WINDOW",
            callback=_parse_window,
            help=describe("A duration or an end time.", "8h"),
        ),
        click.option(
            "--start-at",
            "start_time",
            type=TIME,
            is_eager=True,
            help="Start nothing before this time, from which --window then counts.",
        ),
        click.option(
            "--schedule",
            type=PERIOD,
            multiple=True,
            is_eager=True,
            help="A window, such as 'Mon-Fri 22:00-06:00 Europe/Berlin'. Repeatable.",
        ),
        click.option(
            "--blackout",
            "blackouts",
            multiple=True,
            metavar="NAME=PERIOD",
            callback=_parse_blackouts,
            help="Leave this node or guest alone in this period. Repeatable; NAME= removes it.",
        ),
        click.option(
            "--notice",
            "notice_s",
            type=DURATION,
            help=describe("Issue events for each host, the first this long ahead.", "no events"),
        ),
        click.option(
            "--unmigratable-guests",
            type=click.Choice(["wait", "postpone-reboot"]),
            callback=lambda _context, _option, value: value and value.replace("-", "_"),
            help=describe("What the host of such a guest does.", "wait"),
        ),
        click.option(
            "--throttle",
            "max_throttle_ratios",
            multiple=True,
            metavar="POOL=RATIO",
            callback=_parse_throttles,
            help="Let migrations slow the pool's busy guests, by at most 0.4.",
        ),
        *SELECTION_OPTIONS,
    )


limit_options = _build_limit_options(has_defaults=True)

change_options = _combine_options(
    _build_limit_options(has_defaults=False),
    click.option("--allow-reboots", is_flag=True, help="End the upgrade's --postpone-reboots."),
)

upgrade_options = _combine_options(
    click.option(
        "--canary", "canary_hosts", multiple=True, metavar="HOST", help="A host of the first wave."
    ),
    click.option(
        "--postpone-reboots",
        is_flag=True,
        help="Switch all hosts in place, and then wait for `resume --allow-reboots`.",
    ),
    click.option("--finalize", is_flag=True, help="Also contract, which ends rollback."),
)

attach_options = _combine_options(
    yes_option,
    click.option("--detach", is_flag=True, help="Return once the operation has started."),
    click.option(
        "--wait-on-pause", is_flag=True, help="Stay attached in a pause that can end by itself."
    ),
)

note_options = _combine_options(
    click.option("--ticket", metavar="ID", help="The change ticket, for the status and report."),
    click.option("--comment", help="Shown beside the ticket."),
)

saved_plan_option = click.option(
    "--plan",
    "plan_path",
    type=click.Path(exists=True, dir_okay=False, path_type=Path),
    help="Run a plan saved with `plan --out`, with no prompt.",
)


def select_given(options: dict[str, Any]) -> dict[str, Any]:
    return {
        name: value
        for name, value in options.items()
        if value is not None and value is not False and value != ()
    }


async def _check_pools(client: OperatorClient, options: dict[str, Any]) -> None:
    """A misspelled pool would leave its guests unthrottled, with no error."""
    if ratios := options.get("max_throttle_ratios"):
        pools = {host.pool for host in await client.list_hosts()}
        if unknown := sorted(ratios.keys() - pools):
            raise click.UsageError(f"--throttle names {unknown}, but the pools are {sorted(pools)}")


async def build_policy(
    client: OperatorClient, options: dict[str, Any], direction: Direction
) -> Policy:
    await _check_pools(client, options)
    defaults = ApplyRequest("_").policy if direction == "upgrade" else RollbackRequest().policy
    fields = msgspec.to_builtins(defaults) | merge_budgets(select_given(options))
    if window := fields.pop("window", None):
        fields |= {"window_s": window.duration_s, "window_end": window.end}
        if window.end is None and window.duration_s == DEFAULT_WINDOW_S:
            fields["window_s"] += 0.001  # Any other length counts as chosen, also for 0.3.0.
    try:
        return msgspec.convert(fields, Policy)
    except msgspec.ValidationError as error:
        raise click.UsageError(str(error)) from None


async def build_change(
    client: OperatorClient, options: dict[str, Any]
) -> tuple[PolicyChange, float | None]:
    """Also return the window's end time, if the operator has given one."""
    await _check_pools(client, options)
    fields = merge_budgets(select_given(options))
    if window := fields.pop("window", None):
        fields["window_s"] = window.duration_s
    if fields.pop("allow_reboots", False):
        fields["postpone_reboots"] = False
    try:
        end = window.end if window and "start_time" not in fields else None
        return msgspec.convert(fields, PolicyChange), end
    except msgspec.ValidationError as error:
        raise click.UsageError(str(error)) from None
