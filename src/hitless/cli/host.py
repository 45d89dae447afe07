"""`hitless host` and `hitless member`."""

from collections.abc import Sequence

import click

from hitless.cli.client import OperatorClient
from hitless.cli.formatting import format_count, format_memory, format_names, format_table
from hitless.cli.options import json_option, yes_option
from hitless.cli.selection_options import check_selector_option
from hitless.cli.session import confirm, pass_client, print_json, print_lines
from hitless.orchestrator.model.selectors import BUILT_IN_KEYS
from hitless.orchestrator.planning.drain.fleet import Fleet
from hitless.orchestrator.planning.drain.rebalance import plan_rebalance
from hitless.placement.model import Host
from hitless.server.api.messages import RemoveHostReply

_selector_option = click.option(
    "--selector",
    "-l",
    metavar="SELECTOR",
    callback=lambda _context, _option, text: None if text is None else check_selector_option(text),
    help="The hosts with these labels, such as 'pool=gpu,rack=r1|r2'.",
)
_names_argument = click.argument("names", nargs=-1, metavar="[NAME]...")


async def _select_hosts(
    client: OperatorClient, names: Sequence[str], selector: str | None, *, checks_names: bool = True
) -> list[str]:
    """A misspelled name must not leave the command half done."""
    if bool(names) == bool(selector):
        raise click.UsageError("pass either host names or --selector")
    if selector:
        return [item.name for item in await client.list_hosts(selector)]
    if len(names) > 1 and checks_names:
        hosts = {item.name for item in await client.list_hosts()}
        if unknown := [name for name in names if name not in hosts]:
            raise click.UsageError(f"no host is named {', '.join(map(repr, unknown))}")
    return list(dict.fromkeys(names))


def _describe_hosts(names: Sequence[str]) -> str:
    return f"{format_count(len(names), 'host')} ({format_names(names)})"


@click.group()
def host() -> None:
    """List, label, cordon, drain, defer, reboot, roll back and remove hosts."""


@host.command("list")
@_selector_option
@json_option
@pass_client
async def list_hosts(client: OperatorClient, selector: str | None, as_json: bool) -> None:
    """Show the hosts."""
    hosts = await client.list_hosts(selector or "")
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
            "?" if "unlisted" in item.cordons else item.guest_count,
            f"{item.claimed_mib / max(item.memory_mib, 1):.0%}",
            format_memory(item.memory_mib),
            ",".join(item.cordons),
            ",".join(f"{k}={v}" for k, v in sorted(item.labels.items()) if k not in BUILT_IN_KEYS),
        )
        for item in hosts
    ]
    if any(row[-1] for row in rows):
        print_lines(format_table((*header, "LABELS"), rows))
    else:
        print_lines(format_table(header, [row[:-1] for row in rows]))


@host.command("label")
@_names_argument
@_selector_option
@click.option("--set", "pairs", multiple=True, metavar="KEY=VALUE", help="Repeatable.")
@click.option("--remove", "keys", multiple=True, metavar="KEY", help="Repeatable.")
@pass_client
async def label_hosts(
    client: OperatorClient,
    names: tuple[str, ...],
    selector: str | None,
    pairs: tuple[str, ...],
    keys: tuple[str, ...],
) -> None:
    """Set or remove labels, such as zone. A name may be that of any node."""
    if not (pairs or keys) or any("=" not in pair for pair in pairs):
        raise click.UsageError("pass --set KEY=VALUE or --remove KEY")
    labels = dict.fromkeys(keys) | dict(pair.partition("=")[::2] for pair in pairs)
    nodes = await _select_hosts(client, names, selector, checks_names=False)
    await client.label_nodes(nodes, labels)
    click.echo(f"Changed the labels of {format_count(len(nodes), 'node')}.")


@host.command("cordon")
@_names_argument
@_selector_option
@pass_client
async def cordon_hosts(client: OperatorClient, names: Sequence[str], selector: str | None) -> None:
    """Keep new guests off hosts."""
    names, status = await _select_hosts(client, names, selector), await client.get_status()
    for name in names:
        await client.run_host_action(name, "cordon", status)
        click.echo(f"{name} is cordoned.")


@host.command("uncordon")
@_names_argument
@_selector_option
@pass_client
async def uncordon_hosts(
    client: OperatorClient, names: Sequence[str], selector: str | None
) -> None:
    """Remove the cordon of `host cordon`, `host drain` or a failed node update."""
    names, status = await _select_hosts(client, names, selector), await client.get_status()
    for name in names:
        await client.run_host_action(name, "uncordon", status)
    cordons = {item.name: item.cordons for item in await client.list_hosts()}
    for name in names:
        if owners := ", ".join(cordons.get(name, ())):
            print_lines([f"{name} has no operator's cordon, but is cordoned by: {owners}."])
        else:
            click.echo(f"{name} is uncordoned.")


@host.command("drain")
@_names_argument
@_selector_option
@pass_client
async def drain_hosts(client: OperatorClient, names: Sequence[str], selector: str | None) -> None:
    """Cordon hosts, and migrate their guests away, one host at a time."""
    names, status = await _select_hosts(client, names, selector), await client.get_status()
    for name in names if len(names) > 1 else ():  # Otherwise a guest could move several times.
        await client.run_host_action(name, "cordon", status)
        click.echo(f"{name} is cordoned.")
    for name in names:
        await client.run_host_action(name, "drain", status)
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
@_names_argument
@_selector_option
@click.option("--undo", is_flag=True, help="Return the hosts to the plan. They have to answer.")
@pass_client
async def defer_hosts(
    client: OperatorClient, names: Sequence[str], selector: str | None, undo: bool
) -> None:
    """Skip hosts for now. They count as unavailable, and still block activation."""
    names = await _select_hosts(client, names, selector, checks_names=not undo)
    status = await client.get_status()
    is_planned = status.started_at is not None and status.finished_at is None
    for name in names:
        await client.run_host_action(name, "undefer" if undo else "defer", status)
        if undo:
            click.echo(f"{name} is back in the plan." if is_planned else f"{name} is up to date.")
        else:
            click.echo(f"{name} is deferred. Activation needs: hitless host defer --undo {name}")


@host.command("postpone-reboot")
@_names_argument
@_selector_option
@click.option("--undo", is_flag=True, help="Before `apply`: let the upgrade reboot the hosts.")
@pass_client
async def postpone_reboots(
    client: OperatorClient, names: Sequence[str], selector: str | None, undo: bool
) -> None:
    """Have this or the next upgrade switch hosts in place, and leave their reboots pending."""
    for name in await _select_hosts(client, names, selector):
        await client.run_host_action(name, "unpostpone-reboot" if undo else "postpone-reboot")
        if undo:
            click.echo(f"{name} has no postponement for the next upgrade.")
        else:
            click.echo(f"{name} will be switched in place. Later: hitless host reboot {name}")


@host.command("reboot")
@_names_argument
@_selector_option
@pass_client
async def reboot_hosts(client: OperatorClient, names: Sequence[str], selector: str | None) -> None:
    """Drain hosts and perform their pending reboots, one at a time."""
    for name in await _select_hosts(client, names, selector):
        await client.run_host_action(name, "reboot")
        click.echo(f"{name} has no pending reboot.")


@host.command("rollback")
@_names_argument
@_selector_option
@click.option("--undo", is_flag=True, help="Let the upgrade change the hosts again.")
@yes_option
@pass_client
async def roll_back_hosts(
    client: OperatorClient, names: Sequence[str], selector: str | None, undo: bool, yes: bool
) -> None:
    """Return hosts to their previous release and kernel. They then block activation."""
    names = await _select_hosts(client, names, selector)
    if not undo:
        confirm(f"This rolls back {_describe_hosts(names)}, and undoes an activation.", yes=yes)
    await client.roll_back_hosts(names, is_undo=undo)
    verb = "may change" if undo else "restores and then skips"
    print_lines([f"The upgrade {verb} {_describe_hosts(names)}.", "Next: hitless status --watch"])


@host.command("remove")
@_names_argument
@_selector_option
@click.option("--powered-off", is_flag=True, help="Confirm it, to release the guests' volumes.")
@yes_option
@json_option
@pass_client
async def remove_hosts(
    client: OperatorClient,
    names: Sequence[str],
    selector: str | None,
    powered_off: bool,
    yes: bool,
    as_json: bool,
) -> None:
    """Fence hosts that will not return, and list their guests."""
    if len(names) > 1:  # A removed host is not listed, so the names could not be checked first.
        raise click.UsageError("pass one name, or --selector")
    names = await _select_hosts(client, names, selector)
    subject = _describe_hosts(names) if selector else names[0]
    answer = f"remove {len(names)}" if selector else names[0]
    confirm(f"This fences every member of {subject}.", yes=yes, expected_answer=answer)
    guest_ids: list[str] = []
    listing_errors: list[str] = []
    for name in names:
        reply = await client.remove_host(name, powered_off=powered_off)
        guest_ids += reply.guest_ids
        if reply.listing_error:
            listing_errors.append(f"{name}: {reply.listing_error}")
        if as_json:
            continue
        guest_count = format_count(len(reply.guest_ids), "guest")
        if not reply.listing_error:
            click.echo(f"{name} is removed. It had {guest_count}.")
        else:
            print_lines([f"{name} is removed. Its guests are unknown: {reply.listing_error}"])
            if reply.guest_ids:
                click.echo(f"An earlier listing had {guest_count}:")
        print_lines(f"  {guest_id}" for guest_id in reply.guest_ids)
        if reply.guest_ids and not powered_off:
            click.echo("They may still run. Once the host is off, release their volumes with:")
            click.echo(f"  hitless host remove --powered-off {name}")
    if as_json:
        print_json(RemoveHostReply(tuple(guest_ids), "; ".join(listing_errors)))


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
