"""Checks of the capability `migration`."""

import asyncio
from collections.abc import Callable

from msgspec.structs import replace

from hitless.drivers.adapter import DriverAdapter
from hitless.drivers.conformance.hosts import load_host
from hitless.drivers.conformance.session import Session, require, require_equal, require_error
from hitless.orchestrator.driver import BlockedError, Migration, Move

_COMPLETION_TIMEOUT_S = 60.0
LINK_MIB_PER_S = 100.0


async def check_reservation_is_durable_and_idempotent(session: Session) -> None:
    move, driver = await session.harness.create_move(), await session.elect_leader()
    unclaimed_mib = (await load_host(driver, move.destination)).claimed_mib
    [guest] = (
        item
        for item in (await load_host(driver, move.source)).guests
        if item.guest_id == move.guest_id
    )
    for _ in range(2):
        await _reserve(driver, move)
        driver = await session.elect_leader()
        require_equal(await _list_states(driver), [(move, "reserved")], "the migrations")
        host = await load_host(driver, move.destination)
        require_equal([item.guest_id for item in host.incoming], [move.guest_id], "Host.incoming")
        require_equal(host.claimed_mib, unclaimed_mib + guest.memory_mib, "Host.claimed_mib")
        require(await session.harness.is_cordoned(), "reserve did not cordon the source")


async def check_refused_reservation_changes_nothing(session: Session) -> None:
    move, driver = await session.harness.create_move(), await session.elect_leader()
    # The guest is not on this move's source.
    refused = replace(
        move, migration_id="refused", source=move.destination, destination=move.source
    )
    is_reserved = await driver.reserve([move, refused], cordon=move.source, owner="upgrade")
    require(not is_reserved, "reserve accepted a guest that is not on its source")
    require_equal(await _list_states(driver), [], "the migrations after a refusal")
    require_equal((await load_host(driver, move.destination)).incoming, (), "Host.incoming")
    require(not await session.harness.is_cordoned(), "a refused reserve cordoned the source")


async def check_cancel_releases_reservation(session: Session) -> None:
    move, driver = await session.harness.create_move(), await session.elect_leader()
    unclaimed_mib = (await load_host(driver, move.destination)).claimed_mib
    await _reserve(driver, move)
    for _ in range(2):
        await driver.cancel_migration(move.migration_id)
        await driver.start_migration(move.migration_id, LINK_MIB_PER_S, 0)  # A delayed request.
        require_equal(await _list_states(driver, move), [(move, "aborted")], "the migrations")
    require_equal(await _list_states(driver), [], "the unfinished migrations")
    host = await load_host(driver, move.destination)
    require_equal((host.incoming, host.claimed_mib), ((), unclaimed_mib), "the destination's claim")


async def check_host_with_guest_cannot_reboot(session: Session) -> None:
    move, driver = await session.harness.create_move(), await session.elect_leader()
    await _reserve(driver, move)
    with require_error(BlockedError, "prepare_reboot of a host with a guest"):
        await driver.prepare_reboot(move.source)


async def check_migration_moves_guest(session: Session) -> None:
    move, driver = await session.harness.create_move(), await session.elect_leader()
    await _reserve(driver, move)
    for _ in range(2):
        await driver.start_migration(move.migration_id, LINK_MIB_PER_S, 0)
        driver = await session.elect_leader()
    await session.harness.finish_migration(move)
    await require_completion(driver, move)


async def wait_for_migration(
    driver: DriverAdapter, move: Move, condition: Callable[[Migration], bool]
) -> Migration:
    """Return the migration once it meets `condition`, or as it is after the timeout."""
    loop = asyncio.get_running_loop()
    deadline = loop.time() + _COMPLETION_TIMEOUT_S
    while True:
        migrations = await driver.get_migrations([move.migration_id])
        require_equal([item.move for item in migrations], [move], "the migrations")
        if condition(migrations[0]) or loop.time() >= deadline:
            return migrations[0]
        await driver.wait_for_change(0.1)


async def require_completion(driver: DriverAdapter, move: Move) -> None:
    await wait_for_migration(driver, move, lambda item: item.state in ("completed", "aborted"))
    require_equal(await _list_states(driver, move), [(move, "completed")], "the migrations")
    for name in (move.source, move.destination):
        host = await load_host(driver, name)
        has_guest = any(guest.guest_id == move.guest_id for guest in host.guests)
        require_equal(has_guest, name == move.destination, f"whether {name} lists the guest")
        require_equal(host.incoming, (), f"Host.incoming of {name}")


async def _reserve(driver: DriverAdapter, move: Move) -> None:
    is_reserved = await driver.reserve([move], cordon=move.source, owner="upgrade")
    require(is_reserved, f"reserve refused {move}")


async def _list_states(driver: DriverAdapter, *moves: Move) -> list[tuple[Move, str]]:
    migrations = await driver.list_migrations([move.migration_id for move in moves])
    return [(item.move, item.state) for item in migrations]
