"""`hitless database`. Its commands run on a control node, with the database agent's file."""

import asyncio

import click
import msgspec

from hitless.cli.formatting import format_table
from hitless.cli.options import (
    config_option,
    get_config_path,
    json_option,
    report_errors,
    yes_option,
)
from hitless.cli.session import confirm, print_json, print_lines
from hitless.protocol.configuration import load_toml
from hitless.rpc.peer import RemoteError
from hitless.rpc.tls import create_context
from hitless_cloud.failover.client import EXCLUDE_MEMBERS, GET_LOG_END, AgentClient, SwitchoverError
from hitless_cloud.failover.config import AgentConfig
from hitless_cloud.failover.rules import get_majority
from hitless_cloud.failover.service import run_agent
from hitless_cloud.failover.status import Position, Status


@click.group()
def database() -> None:
    """Run a database agent, or operate the cloud's PostgreSQL servers."""


def _create_client(*names: str) -> AgentClient:
    with report_errors(ValueError):
        config = load_toml(get_config_path(), AgentConfig)
        if unknown := set(names) - config.members.keys():
            raise ValueError(f"{min(unknown)} is not among the members {sorted(config.members)}")
        context = create_context(config.tls, server_side=False)
    return AgentClient(config.get_agent_addresses(), context)


def _print_statuses(statuses: dict[str, Status | str]) -> None:
    rows = [
        (name, "", "", "", "", status)
        if isinstance(status, str)
        else (
            *(name, status.role, status.epoch, "yes" if status.is_voter else "no"),
            *(
                str(status.position or ""),
                "its disk is full" if status.is_disk_full else status.problem or status.wait_reason,
            ),
        )
        for name, status in statuses.items()
    ]
    print_lines(format_table(("MEMBER", "ROLE", "EPOCH", "VOTER", "LOG ENDS AT", "DETAIL"), rows))


@database.command("serve")
@config_option
def run_database_agent() -> None:
    """Run the database agent, as the user postgres."""
    with report_errors(ValueError):
        run_agent(get_config_path())


@database.command("status")
@json_option
@config_option
def show_database(as_json: bool) -> None:
    """Show each member's role, and what the database waits for."""
    statuses = asyncio.run(_create_client().list_statuses())
    if as_json:
        print_json(statuses)
    else:
        _print_statuses(statuses)


@database.command("release")
@click.argument("name")
@config_option
def release_member(name: str) -> None:
    """Move the primary off a member, and confirm that the others can do without it."""
    with report_errors(SwitchoverError):
        asyncio.run(_create_client(name).release_member(name))
    click.echo(f"{name} may be stopped.")


@database.command("force-election")
@click.option("--without", "names", required=True, multiple=True, metavar="MEMBER")
@yes_option
@config_option
def force_election(names: tuple[str, ...], yes: bool) -> None:
    """Go on without members that will not return. This can lose acknowledged commits."""
    client = _create_client(*names)
    statuses = asyncio.run(client.list_statuses())
    _print_statuses(statuses)
    answered = {name: item for name, item in statuses.items() if isinstance(item, Status)}
    if missing := statuses.keys() - answered.keys() - set(names):
        raise click.ClickException(f"{min(missing)} is unreachable; start it, or add --without")
    if len(answered) < (majority := get_majority(statuses)):
        raise click.ClickException(
            f"only {len(answered)} member answers, and a commit needs {majority}; reconnect another"
            " node, or start its replacement"
        )
    if not all(status.wait_reason for status in answered.values()):
        raise click.ClickException("the database can commit, so nothing needs to be given up")
    if running := [name for name in names if name in answered and answered[name].system_id]:
        raise click.ClickException(
            f"{running[0]} answers and has data; repair it or stop its agent"
        )
    remaining_names = answered.keys() - set(names)
    if not remaining_names:
        raise click.ClickException("no member would remain")
    with report_errors(RemoteError):
        replies = [asyncio.run(client.call(name, GET_LOG_END)) for name in remaining_names]
    end = max(msgspec.msgpack.decode(reply, type=Position) for reply in replies)
    lost_names = " and ".join(names)
    click.echo(
        f"Acknowledged commits that only {lost_names} still held, after {end}, will be lost."
    )
    confirm(f"Go on without {lost_names}?", yes=yes)
    with report_errors(RemoteError):
        for name in remaining_names:
            asyncio.run(client.call(name, EXCLUDE_MEMBERS, msgspec.msgpack.encode(names)))
    click.echo(f"The other members no longer wait for {lost_names}.")
