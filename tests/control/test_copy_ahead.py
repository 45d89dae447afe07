"""A copy that the driver starts ahead of its drain, through the ledger and the conductor."""

import pytest

from hitless.orchestrator.driver import BlockedError, MigrationAhead
from hitless_cloud.services.messages import WatchHost
from hitless_cloud.services.store import operations
from tests.control.test_migrations import Fleet


@pytest.fixture
async def fleet(create_cloud):
    fleet = Fleet()
    await fleet.start(await create_cloud(6), 6)
    return fleet


async def get_ahead_ids(link):
    return (await link.call(WatchHost(-1))).ahead_migration_ids


async def get_progress(driver):
    [migration] = await driver.get_migrations(["move"])
    is_ahead = isinstance(migration, MigrationAhead)
    return migration.state, is_ahead, is_ahead and migration.is_idle, migration.copied_mib


async def test_copy_idles_until_its_migration_starts(fleet, create_driver):
    driver = await create_driver(1)
    assert await driver.find_copy_ahead_obstacle() == ""
    await driver.copy_ahead("move", 10)
    assert await fleet.get_phase() == "preparing"
    await fleet.report(fleet.destination, "listening")
    assert (await fleet.get_phase(), await get_ahead_ids(fleet.source)) == ("copying", ("move",))
    assert await get_progress(driver) == ("reserved", True, False, 0)

    await fleet.report(fleet.source, "listening", copied_mib=60)
    await driver.copy_ahead("move", 10)  # A repeated request.
    assert await get_progress(driver) == ("reserved", True, True, 60)
    assert not await driver.exchange_reservations(["move"], [])

    await driver.start_migration("move", 100, 0.4)
    await driver.copy_ahead("move", 10)  # A delayed request.
    await fleet.report(fleet.source, "listening", copied_mib=61)  # A delayed report.
    state = await fleet.source.call(WatchHost(-1))
    migration = state.guests[0].migration
    assert (migration.phase, state.ahead_migration_ids) == ("copying", ())
    assert (migration.link_mib_per_s, migration.max_throttle_ratio) == (100, 0.4)
    assert await get_progress(driver) == ("running", False, False, 61)


@pytest.mark.parametrize("is_copying", [False, True])
async def test_dropped_copy_releases_its_claim(fleet, create_driver, is_copying):
    driver = await create_driver(1)
    await driver.copy_ahead("move", 10)
    if is_copying:
        await fleet.report(fleet.destination, "listening")

    await driver.cancel_migration("move")

    assert await fleet.get_phase() == ("aborting" if is_copying else "aborted")
    await fleet.report(fleet.source, "aborted", reason="cancelled")
    await fleet.finish_cleanup()
    assert (await fleet.get_state(), await fleet.get_claims()) == ("aborted", {"source": 60})


async def test_guest_that_is_pinned_during_its_copy_stays(fleet, create_driver):
    driver = await create_driver(1)
    await driver.copy_ahead("move", 10)
    await fleet.report(fleet.destination, "listening")
    await fleet.cloud.admin.patch(f"/admin/guests/{fleet.guest_id}", json={"migratable": False})

    await driver.start_migration("move", 100, 0)

    assert await fleet.get_phase() == "aborting"


async def test_lower_cap_aborts_copies_and_refuses_new_ones(fleet, create_driver):
    async def lower_cap(connection):
        async with operations.cancel_unsupported_copies(connection):
            await connection.execute("UPDATE version_state SET cap = 5, contracted = 5")

    driver = await create_driver(1)
    await driver.copy_ahead("move", 10)
    await fleet.report(fleet.destination, "listening")

    await fleet.cloud.run_operation(lower_cap)

    assert (await fleet.get_phase(), await get_ahead_ids(fleet.source)) == ("aborting", ())
    assert "cap is 5" in await driver.find_copy_ahead_obstacle()
    with pytest.raises(BlockedError, match="cap is 5"):
        await driver.copy_ahead("other", 10)
