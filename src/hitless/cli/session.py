"""Runs a command against the operator API."""

import asyncio
import functools
import sys
from collections.abc import Callable, Coroutine, Iterable
from typing import Any, NoReturn

import click
import msgspec

from hitless.cli.client import ApiError, OperatorClient
from hitless.cli.formatting import escape_line, format_blockers
from hitless.cli.options import EXIT_BLOCKED, config_option, get_config_path, report_errors
from hitless.orchestrator.driver import Blocker
from hitless.orchestrator.model.status import describe_blockers
from hitless.protocol.configuration import ConfigurationError, load_toml
from hitless.protocol.escaping import encode_json
from hitless.server.config import OperatorConfig

AsyncCommand = Callable[..., Coroutine[Any, Any, None]]


def _print_wait(cause: str) -> None:
    print_lines([f"Still trying: {cause}"], err=True)


def run_with_client(command: AsyncCommand, **arguments: Any) -> None:
    async def run() -> None:
        path = get_config_path()
        if (config := load_toml(path, OperatorConfig).client) is None:
            raise ConfigurationError(f"{path} has no [client] table")
        async with OperatorClient(config, report_wait=_print_wait) as client:
            try:
                await command(client, **arguments)
            except ApiError as error:
                if error.code == "blocked":
                    exit_blocked(error.blockers)
                raise

    with report_errors(ApiError, ConfigurationError):
        asyncio.run(run())


def pass_client(command: AsyncCommand) -> Callable[..., None]:
    """Decorate an async command whose first parameter is the client."""

    @functools.wraps(command)
    def run(**arguments: Any) -> None:
        run_with_client(command, **arguments)

    return config_option(run)


def exit_blocked(blockers: Iterable[Blocker]) -> NoReturn:
    print_lines(format_blockers(describe_blockers(blockers, is_pause=False)), err=True)
    raise click.exceptions.Exit(EXIT_BLOCKED)


def print_lines(lines: Iterable[str], *, err: bool = False) -> None:
    for line in lines:
        click.echo(escape_line(line), err=err)


def print_json(value: object) -> None:
    click.echo(msgspec.json.format(encode_json(value), indent=2))


def confirm(question: str, *, yes: bool, expected_answer: str = "yes") -> None:
    if yes:
        return
    if not sys.stdin.isatty():
        raise click.UsageError("cannot ask for confirmation without a terminal; pass --yes")
    if click.prompt(f"{question} Type {expected_answer!r} to go on") != expected_answer:
        raise click.ClickException("not confirmed; nothing has changed")
