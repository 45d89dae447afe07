"""`hitless status`, `history` and `wait`, and the live view that other commands attach to."""

import asyncio
import contextlib
import shutil
import sys
from collections.abc import Callable
from typing import get_args

import click

from hitless.cli.client import OperatorClient
from hitless.cli.durations import DURATION
from hitless.cli.formatting import escape_line, format_blockers, format_time
from hitless.cli.options import EXIT_BLOCKED, EXIT_TIMEOUT, json_option
from hitless.cli.session import pass_client, print_json, print_lines
from hitless.cli.status_view import format_headline, format_status, group_phases
from hitless.orchestrator.model import records
from hitless.orchestrator.model.descriptions import describe_record
from hitless.orchestrator.model.status import State, Status
from hitless.protocol.escaping import encode_json, escape_controls

_POLL_INTERVAL_S = 0.25
_FINAL_STATES: tuple[State, ...] = ("idle", "ready_to_finalize", "finalized", "rolled_back")
View = Callable[[Status], None]


class TerminalView:
    """Redraws in place."""

    def __init__(self) -> None:
        self._line_count = 0

    def __call__(self, status: Status) -> None:
        lines = format_status(status)
        if len(lines) >= (height := max(3, shutil.get_terminal_size().lines)):
            lines = [*lines[: height - 2], lines[-1]]
        # Wrapping is off meanwhile, so that each line takes exactly one row.
        rewind = f"\x1b[{self._line_count}F" if self._line_count else ""
        body = "".join(f"{escape_line(line)}\x1b[K\n" for line in lines)
        click.echo(f"{rewind}\x1b[?7l{body}\x1b[?7h\x1b[J", nl=False)
        self._line_count = len(lines)


class LogView:
    """Appends a line for each change."""

    def __init__(self) -> None:
        self._shown: dict[str, list[str]] = {}

    def __call__(self, status: Status) -> None:
        sections = {}
        for phase in group_phases(status.steps):
            if phase.state != "pending":
                counts = (
                    f" {phase.completed_count}/{phase.total_count}" if phase.total_count else ""
                )
                sections[phase.name] = [f"{phase.name} {phase.state}{counts}"]
        soak_end = status.soak_end
        sections["soak"] = (
            [f"soaking until {format_time(soak_end, status.time)}"] if soak_end else []
        )
        headline = {"state": [format_headline(status), *format_blockers(status.blockers)]}
        is_first = not self._shown and status.state in ("running", "rolling_back")
        sections = headline | sections if is_first else sections | headline
        for name, lines in sections.items():
            if lines != self._shown.get(name):
                print_lines(f"{format_time(status.time, status.time)} {line}" for line in lines)
        self._shown = sections


class JsonLinesView:
    def __init__(self) -> None:
        self._sequence = -1

    def __call__(self, status: Status) -> None:
        if status.sequence != self._sequence:
            click.echo(encode_json(status))
        self._sequence = status.sequence


def create_view() -> View:
    return TerminalView() if sys.stdout.isatty() else LogView()


async def watch_status(
    client: OperatorClient, view: View, is_done: Callable[[Status], bool]
) -> Status:
    while True:
        status = await client.get_status()
        view(status)
        if is_done(status):
            return status
        await asyncio.sleep(_POLL_INTERVAL_S)


async def attach(client: OperatorClient, started: Status, *, wait_on_pause: bool) -> None:
    """Show progress until the operation ends or pauses, and exit accordingly."""

    def is_done(status: Status) -> bool:
        if status.state == "paused":
            return status.needs_resume or not (wait_on_pause or status.awaits_window)
        return status.state in _FINAL_STATES or status.operation_id != started.operation_id

    view = create_view()
    try:
        status = await watch_status(client, view, is_done)
    except asyncio.CancelledError:
        click.echo("\nDetached. The operation goes on; see `hitless status`.", err=True)
        raise
    if status.operation_id != started.operation_id:
        raise click.ClickException(f"a {status.direction} has replaced this {started.direction}")
    if isinstance(view, LogView):
        if status.state == "paused" and not status.needs_resume:
            click.echo("The pause ends by itself once its cause is gone.")
        print_lines([f"Next: {status.next_command}"])
    if status.state == "paused":
        raise click.exceptions.Exit(EXIT_BLOCKED)


@click.command("status")
@click.option("--watch", is_flag=True, help="Follow the operation until it ends or holds.")
@json_option
@pass_client
async def show_status(client: OperatorClient, watch: bool, as_json: bool) -> None:
    """Show the state, blockers first."""
    if watch:
        view = JsonLinesView() if as_json else create_view()
        with contextlib.suppress(asyncio.CancelledError):  # Ctrl-C.
            await watch_status(client, view, lambda status: status.state in _FINAL_STATES)
    elif as_json:
        print_json(await client.get_status())
    else:
        print_lines(format_status(await client.get_status()))


@click.command("wait")
@click.option("--state", "states", type=click.Choice(get_args(State)), required=True, multiple=True)
@click.option("--timeout", "timeout_s", type=DURATION, help="Exit with 4 after this long.")
@json_option
@pass_client
async def wait_for_state(
    client: OperatorClient, states: tuple[State, ...], timeout_s: float | None, as_json: bool
) -> None:
    """Block until the operation is in a given state."""
    latest: Status | None = None
    with contextlib.suppress(TimeoutError):
        async with asyncio.timeout(None if timeout_s is None else max(timeout_s, 1)):
            while True:
                try:
                    latest = await client.get_status()
                except ConnectionError:
                    if timeout_s is None:
                        raise
                if latest and latest.state in states:
                    break
                await asyncio.sleep(_POLL_INTERVAL_S / 2)
    if latest and as_json:
        print_json(latest)
    elif latest:
        print_lines([format_headline(latest), *format_blockers(latest.blockers)])
    if latest is None or latest.state not in states:
        found = f"the state is {latest.state}" if latest else "no leader answered"
        click.echo(f"Timeout: expected {' or '.join(states)}, but {found}.", err=True)
        raise click.exceptions.Exit(EXIT_TIMEOUT)


@click.command("history")
@click.option("--all", "show_all", is_flag=True, help="Include the earlier upgrades.")
@click.option("--commands", "only_commands", is_flag=True, help="Show only operators' commands.")
@json_option
@pass_client
async def show_history(
    client: OperatorClient, show_all: bool, only_commands: bool, as_json: bool
) -> None:
    """Show the journal since the latest upgrade started."""
    entries = await client.get_history()
    starts = [
        index
        for index, entry in enumerate(entries)
        if isinstance(entry.record, records.OperationStarted)
        and entry.record.plan.direction == "upgrade"
    ]
    entries = entries[starts[-1] :] if starts and not show_all else entries
    entries = [entry for entry in entries if entry.actor or not only_commands]
    if as_json:
        print_json(entries)
    else:
        print_lines(format_entry(entry) for entry in entries)


def format_entry(entry: records.Entry) -> str:
    actor = f" (by {entry.actor})" if entry.actor else ""
    description = describe_record(entry.record)
    return escape_controls(f"{entry.sequence:>6} {format_time(entry.time)} {description}{actor}")
