"""`hitless host` and `hitless member`."""

import click

from hitless.cli.client import OperatorClient
from hitless.cli.formatting import format_count, format_memory, format_table
from hitless.cli.options import json_option, yes_option
from hitless.cli.session import confirm, pass_client, print_json, print_lines
from hitless.orchestrator.planning.drain.fleet import Fleet
from hitless.orchestrator.planning.drain.rebalance import plan_rebalance
from hitless.placement.model import Host


@click.group()
def host() -> None:
    """List, cordon, drain, rebalance, defer, reboot and remove hosts."""


@host.command("list")
@json_option
@pass_client
async def list_hosts(client: OperatorClient, as_json: bool) -> None:
    """Show every host."""
    hosts = await client.list_hosts()
    if as_json:
        print_json(hosts)
        return
    header = ("HOST", "RACK", "POOL", "STATE", "RELEASE", "GUESTS", "CLAIMED", "MEMORY", "CORDON")
    rows = [
        (
            item.name,
            item.rack,
            item.pool,
            item.state
            + ("" if item.reachable else ",unreachable")
            + (",reboot_pending" if item.pending_reboot else ""),
            ",".join(item.releases),
            item.guest_count,
            f"{item.claimed_mib / max(item.memory_mib, 1):.0%}",
            format_memory(item.memory_mib),
            ",".join(item.cordons),
        )
        for item in hosts
    ]
    print_lines(format_table(header, rows))


@host.command("cordon")
@click.argument("name")
@pass_client
async def cordon_host(client: OperatorClient, name: str) -> None:
    """Keep new guests off a host."""
    await client.run_host_action(name, "cordon", await client.get_status())
    click.echo(f"{name} is cordoned.")


@host.command("uncordon")
@click.argument("name")
@pass_client
async def uncordon_host(client: OperatorClient, name: str) -> None:
    """Remove the cordon of `host cordon`, `host drain` or a failed node update."""
    await client.run_host_action(name, "uncordon", await client.get_status())
    owners = [
        owner for item in await client.list_hosts() if item.name == name for owner in item.cordons
    ]
    if owners:
        print_lines([f"{name} has no operator's cordon, but is cordoned by: {', '.join(owners)}."])
    else:
        click.echo(f"{name} is uncordoned.")


@host.command("drain")
@click.argument("name")
@pass_client
async def drain_host(client: OperatorClient, name: str) -> None:
    """Cordon a host and migrate its guests away."""
    await client.run_host_action(name, "drain", await client.get_status())
    click.echo(f"{name} is empty and cordoned. Next: hitless host uncordon {name}")


@host.command("rebalance")
@yes_option
@pass_client
async def rebalance_hosts(client: OperatorClient, yes: bool) -> None:
    """Migrate guests from each pool's fullest hosts to its emptiest."""
    fleet, hosts = Fleet(create_reserve_ratio=0), await client.get_inventory()
    fleet.update({item.name: item for item in hosts})
    print_lines(_format_pool_usage(hosts))
    if not (moves := plan_rebalance(fleet)):
        click.echo("No migration would even out a pool.")
        return
    memory = format_memory(sum(move.guest.memory_mib for move in moves))
    confirm(f"This migrates about {format_count(len(moves), 'guest')} with {memory}.", yes=yes)
    await client.rebalance_hosts()
    click.echo("Rebalanced.")
    print_lines(_format_pool_usage(await client.get_inventory()))


def _format_pool_usage(hosts: list[Host]) -> list[str]:
    ratios: dict[str, list[float]] = {}
    for item in hosts:
        if not item.cordons:
            ratios.setdefault(item.pool, []).append(item.claimed_mib / max(item.memory_mib, 1))
    rows = [
        (pool, len(values), f"{min(values):.0%}", f"{max(values):.0%}")
        for pool, values in sorted(ratios.items())
    ]
    return format_table(("POOL", "OPEN HOSTS", "EMPTIEST", "FULLEST"), rows)


@host.command("defer")
@click.argument("names", nargs=-1, required=True, metavar="NAME...")
@click.option("--undo", is_flag=True, help="Return the hosts to the plan. They have to answer.")
@pass_client
async def defer_host(client: OperatorClient, names: tuple[str, ...], undo: bool) -> None:
    """Skip hosts for now. They still block activation."""
    if len(names) > 1 and not undo:  # A misspelled name must not leave the command half done.
        hosts = {item.name for item in await client.list_hosts()}
        if unknown := [name for name in names if name not in hosts]:
            raise click.UsageError(f"no host is named {', '.join(map(repr, unknown))}")
    status = await client.get_status()
    is_planned = status.started_at is not None and status.finished_at is None
    for name in names:
        await client.run_host_action(name, "undefer" if undo else "defer", status)
        if undo:
            click.echo(f"{name} is back in the plan." if is_planned else f"{name} is up to date.")
        else:
            click.echo(f"{name} is deferred. Activation needs: hitless host defer --undo {name}")


@host.command("postpone-reboot")
@click.argument("name")
@click.option("--undo", is_flag=True, help="Before `apply`: let the upgrade reboot the host.")
@pass_client
async def postpone_reboot(client: OperatorClient, name: str, undo: bool) -> None:
    """Have this or the next upgrade switch a host in place, and leave its reboot pending."""
    await client.run_host_action(name, "unpostpone-reboot" if undo else "postpone-reboot")
    if undo:
        click.echo(f"{name} has no postponement for the next upgrade.")
    else:
        click.echo(f"{name} will be switched in place. Later: hitless host reboot {name}")


@host.command("reboot")
@click.argument("name")
@pass_client
async def reboot_host(client: OperatorClient, name: str) -> None:
    """Drain a host, and perform its pending reboot."""
    await client.run_host_action(name, "reboot")
    click.echo(f"{name} has no pending reboot.")


@host.command("remove")
@click.argument("name")
@click.option("--powered-off", is_flag=True, help="Confirm it, to release the guests' volumes.")
@yes_option
@json_option
@pass_client
async def remove_host(
    client: OperatorClient, name: str, powered_off: bool, yes: bool, as_json: bool
) -> None:
    """Fence a host that will not return, and list its guests."""
    confirm(f"This fences every member of {name}.", yes=yes, expected_answer=name)
    reply = await client.remove_host(name, powered_off=powered_off)
    if as_json:
        print_json(reply)
        return
    click.echo(f"{name} is removed. It had {format_count(len(reply.guest_ids), 'guest')}.")
    print_lines(f"  {guest_id}" for guest_id in reply.guest_ids)
    if reply.guest_ids and not powered_off:
        click.echo("They may still run. Once the host is off, release their volumes with:")
        click.echo(f"  hitless host remove --powered-off {name}")


@click.group()
def member() -> None:
    """List and remove the processes that hold the version cap."""


@member.command("list")
@click.option("--unreachable", is_flag=True, help="Only members that send no heartbeat.")
@json_option
@pass_client
async def list_members(client: OperatorClient, unreachable: bool, as_json: bool) -> None:
    """Show every registered member."""
    members = [item for item in await client.list_members() if not (unreachable and item.reachable)]
    members.sort(key=lambda item: (item.node, item.component))
    if as_json:
        print_json(members)
        return
    rows = [
        (
            f"{item.node}/{item.component}",
            item.release,
            "yes" if item.reachable else "no",
            "yes" if item.acknowledged else "no",
        )
        for item in members
    ]
    print_lines(format_table(("MEMBER", "RELEASE", "REACHABLE", "ACKNOWLEDGED"), rows))


@member.command("remove")
@click.argument("name", metavar="NODE/COMPONENT")
@yes_option
@pass_client
async def remove_member(client: OperatorClient, name: str, yes: bool) -> None:
    """Deregister a member, and fence its process."""
    node, _, component = name.partition("/")
    if not (node and component):
        raise click.UsageError(f"expected NODE/COMPONENT, got {name!r}")
    confirm(f"{name} will no longer hold the version cap.", yes=yes, expected_answer=name)
    await client.remove_member(node, component)
    click.echo(f"{name} is removed.")
