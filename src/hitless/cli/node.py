"""`hitless node`. Every node runs `serve`, so each command imports only what it needs."""

from typing import TYPE_CHECKING

import click

from hitless.cli.options import (
    config_option,
    get_config_path,
    json_option,
    release_option,
    report_errors,
)
from hitless.protocol.escaping import escape_controls
from hitless.protocol.logs import DEFAULT_LINE_COUNT, MAX_LINE_COUNT

if TYPE_CHECKING:
    from collections.abc import Awaitable, Callable

    from hitless.cli.client import OperatorClient
    from hitless.protocol.node_api import NodeStatus


@click.group()
def node() -> None:
    """Run a node agent, or operate on one node."""


@node.command("serve")
@config_option
def run_node_agent() -> None:
    """Run the node agent."""
    from hitless.node.agent import serve_node
    from hitless.protocol.bundle import BundleError
    from hitless.protocol.configuration import ConfigurationError, NodeConfig, load_toml

    with report_errors(ConfigurationError, BundleError):
        serve_node(load_toml(get_config_path(), NodeConfig))


@node.command("status")
@click.argument("name")
@json_option
@config_option
def show_node(name: str, as_json: bool) -> None:
    """Show a node agent's version, and what the node has staged and runs."""
    _print_node_status(lambda client: client.get_node_status(name), as_json)


@node.command("logs")
@click.argument("name")
@click.option(
    "--lines",
    "-n",
    "line_count",
    type=click.IntRange(1, MAX_LINE_COUNT),
    default=DEFAULT_LINE_COUNT,
    show_default=True,
)
@click.option("--component", default="", help="Read the log of this component's systemd unit.")
@json_option
@config_option
def show_log(name: str, line_count: int, component: str, as_json: bool) -> None:
    """Print the end of the log of a node agent and the services that it has started."""
    from hitless.cli.session import print_json, print_lines, run_with_client

    async def run(client: "OperatorClient") -> None:
        reply = await client.read_node_log(name, line_count, component)
        if as_json:
            print_json(reply)
        else:
            print_lines([f"{name}: {reply.source}"], err=True)
            print_lines(map(escape_controls, reply.lines))

    run_with_client(run)


@node.command("stage")
@click.argument("name")
@release_option
@json_option
@config_option
def stage_node(name: str, release: str, as_json: bool) -> None:
    """Copy a bundle to a node."""
    _print_node_status(lambda client: client.stage_node(name, release), as_json)


@node.command("switch")
@click.argument("name")
@release_option
@json_option
@config_option
def switch_node(name: str, release: str, as_json: bool) -> None:
    """Switch a node to a staged release, under a cordon and with no gate."""
    _print_node_status(lambda client: client.switch_node(name, release), as_json)


@node.command("update")
@click.argument("name")
@json_option
@config_option
def update_node(name: str, as_json: bool) -> None:
    """Bring an outdated node to the cloud's release, also after a failed attempt."""
    _print_node_status(lambda client: client.update_node(name), as_json)


@node.command("check")
@click.argument("name")
@config_option
def check_node(name: str) -> None:
    """Run a gate's checks on a node."""
    from hitless.cli.session import exit_blocked, run_with_client

    async def run(client: "OperatorClient") -> None:
        if blockers := (await client.check_node(name)).blockers:
            exit_blocked(blockers)
        click.echo(f"{name} passes its checks.")

    run_with_client(run)


def _print_node_status(
    request: "Callable[[OperatorClient], Awaitable[NodeStatus]]", as_json: bool
) -> None:
    import msgspec

    from hitless.cli.formatting import format_table
    from hitless.cli.session import print_json, print_lines, run_with_client

    async def run(client: "OperatorClient") -> None:
        status = await request(client)
        version = (await client.get_installation(status.name)).agent_version
        if as_json:
            print_json(msgspec.structs.asdict(status) | {"agent_version": version})
            return
        staged = ", ".join(sorted(status.staged))
        print_lines([f"{status.name} ({status.role}); agent {version}; staged releases: {staged}"])
        rows = [(item.component, item.release, item.phase, item.pid) for item in status.processes]
        print_lines(format_table(("COMPONENT", "RELEASE", "PHASE", "PID"), rows))

    run_with_client(run)
