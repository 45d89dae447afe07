"""Checks of the capability `copy_ahead`."""

from hitless.drivers.adapter import DriverAdapter
from hitless.drivers.conformance.hosts import load_host
from hitless.drivers.conformance.migration import (
    LINK_MIB_PER_S,
    require_completion,
    wait_for_migration,
)
from hitless.drivers.conformance.session import Session, require, require_equal
from hitless.orchestrator.driver import Migration, MigrationAhead, Move


async def check_guest_moves_only_after_start(session: Session) -> None:
    move, driver = await _start_copy(session)
    await session.harness.finish_first_round(move)
    await wait_for_migration(driver, move, _is_idle)
    for _ in range(2):
        [migration] = await driver.get_migrations([move.migration_id])
        require(_is_idle(migration), f"{migration} is no idle MigrationAhead")
        require_equal(migration.state, "reserved", "the state")
        guests = (await load_host(driver, move.source)).guests
        require(any(item.guest_id == move.guest_id for item in guests), "the guest left its source")
        require(not await session.harness.is_cordoned(), "copy_ahead cordoned the source")
        driver = await session.elect_leader()
        await driver.copy_ahead(move.migration_id, LINK_MIB_PER_S)
    await _start_and_complete(session, driver, move)


async def check_start_may_precede_first_round(session: Session) -> None:
    move, driver = await _start_copy(session)
    await _start_and_complete(session, driver, move)


async def check_cancel_drops_copy(session: Session) -> None:
    move, driver = await _start_copy(session)
    await session.harness.finish_first_round(move)
    await driver.cancel_migration(move.migration_id)
    await driver.start_migration(move.migration_id, LINK_MIB_PER_S, 0)  # Delayed requests.
    await driver.copy_ahead(move.migration_id, LINK_MIB_PER_S)
    await session.harness.finish_abort(move)
    migration = await wait_for_migration(driver, move, lambda item: item.state == "aborted")
    require_equal(migration.state, "aborted", "the state after cancel_migration")
    require_equal((await load_host(driver, move.destination)).incoming, (), "Host.incoming")


def _is_idle(migration: Migration) -> bool:
    return isinstance(migration, MigrationAhead) and migration.is_idle


async def _start_copy(session: Session) -> tuple[Move, DriverAdapter]:
    await session.harness.enable_copy_ahead()
    move, driver = await session.harness.create_move(), await session.elect_leader()
    require_equal(await driver.find_copy_ahead_obstacle(), "", "the obstacle")
    require(await driver.reserve([move], cordon=None, owner="upgrade"), f"reserve refused {move}")
    await driver.copy_ahead(move.migration_id, LINK_MIB_PER_S)
    return move, driver


async def _start_and_complete(session: Session, driver: DriverAdapter, move: Move) -> None:
    is_cordoned = await driver.reserve([], cordon=move.source, owner="upgrade")
    require(is_cordoned, "reserve refused to cordon the source of a copy")
    await driver.start_migration(move.migration_id, LINK_MIB_PER_S, 0)
    await driver.copy_ahead(move.migration_id, LINK_MIB_PER_S)  # A delayed request.
    for item in await driver.list_migrations():
        require_equal((item.state, type(item)), ("running", Migration), "the state and the type")
    await session.harness.finish_migration(move)
    await require_completion(driver, move)
