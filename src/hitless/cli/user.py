"""`hitless user`."""

import time

import click

from hitless.cli.client import OperatorClient
from hitless.cli.formatting import format_table, format_time
from hitless.cli.options import json_option
from hitless.cli.session import pass_client, print_json, print_lines
from hitless.server.api.messages import UserStatus


@click.group()
def user() -> None:
    """Inspect the users of the operator API."""


@user.command("list")
@json_option
@pass_client
async def list_users(client: OperatorClient, as_json: bool) -> None:
    """Show the tokens of each server. Exit with 1 if one is unreachable or has an invalid file."""
    replies, errors = await client.list_users()
    if as_json:
        print_json(replies)
    else:
        servers: dict[UserStatus, list[str]] = {}
        for reply in replies:
            for key in dict.fromkeys(reply.users):
                servers.setdefault(key, []).append(reply.server)
        rows = [
            (
                item.name,
                item.role,
                item.digest_prefix,
                _format_expiry(item.expires_at),
                ", ".join(names),
            )
            for item, names in servers.items()
        ]
        print_lines(format_table(("NAME", "ROLE", "SHA-256", "EXPIRES", "SERVERS"), rows))
    errors += (f"{r.server} keeps its previous users: {r.error}" for r in replies if r.error)
    if errors:
        print_lines(errors, err=True)
        raise click.exceptions.Exit(1)


def _format_expiry(expires_at: float | None) -> str:
    if expires_at is None:
        return "never"
    return format_time(expires_at) + (" (expired)" if expires_at <= time.time() else "")
