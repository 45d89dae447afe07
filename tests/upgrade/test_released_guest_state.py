"""The static drivers of hitless 0.3.0 and of this tree take turns on one database."""

import asyncio
import json
import os
import sys

import msgspec
import pytest

from hitless.orchestrator.driver import LostMigration
from tests.drivers.conftest import first_manifest_keys, fleet  # noqa: F401
from tests.drivers.hypervisor_mock import Hypervisor
from tests.drivers.static_fleet import NAMES
from tests.drivers.test_static_guests import wait_for_outcome
from tests.support.database_timeouts import long_database_timeouts  # noqa: F401
from tests.upgrade.released import extract_commit

pytestmark = pytest.mark.timeout(180)
COMMIT = "aa2cc6d2"
# It reserves one move, and prints the state of each migration that it is asked for.
RELEASED_LEADER = """
import asyncio, json, sys, msgspec, hitless
from hitless.database.config import DatabaseConfig
from hitless.drivers.discovery import DriverContext
from hitless.drivers.static.driver import create_factory
from hitless.orchestrator.driver import Move

async def main(source, table, database, epoch, move, migration_ids):
    assert hitless.__file__.startswith(source)
    context = DriverContext(None, None, msgspec.convert(database, DatabaseConfig), None)
    driver = create_factory(table)(context)
    await driver.fence(epoch)
    assert await driver.reserve([Move(**move)], cordon=None, owner="upgrade")
    migrations = await driver.list_migrations(migration_ids)
    print(json.dumps({item.move.migration_id: item.state for item in migrations}))
    await driver.close()

asyncio.run(main(*json.loads(sys.argv[1])))
"""


async def test_guest_state_opens_after_an_upgrade_of_hitless_and_after_its_rollback(
    fleet,  # noqa: F811
    tmp_path,
):
    source = str(extract_commit(tmp_path / "released", COMMIT) / "src")

    async def run_released_leader(epoch, move, migration_ids):
        arguments = (source, fleet.driver_table, fleet.database_config, epoch, move, migration_ids)
        process = await asyncio.create_subprocess_exec(
            *(sys.executable, "-c", RELEASED_LEADER, msgspec.json.encode(arguments)),
            env=os.environ | {"PYTHONPATH": source},
            stdout=asyncio.subprocess.PIPE,
        )
        return json.loads((await process.communicate())[0])

    hypervisor = Hypervisor(fleet, "lose")
    first, second = [await hypervisor.create_move(name) for name in ("first", "second")]
    assert await run_released_leader(1, first, []) == {first.migration_id: "reserved"}

    fleet.guest_commands["keeps_running"] = True
    fleet.write_inventory(NAMES)
    driver = await fleet.create_driver(2)
    try:
        await driver.fence(2)
        await driver.start_migration(first.migration_id, 100, 0)
        assert isinstance(await wait_for_outcome(driver, first), LostMigration)
    finally:
        await driver.close()

    fleet.guest_commands = None  # So the stored commands list the hosts.
    fleet.write_inventory(NAMES)
    states = await run_released_leader(3, second, [first.migration_id])
    assert states == {first.migration_id: "aborted", second.migration_id: "reserved"}
