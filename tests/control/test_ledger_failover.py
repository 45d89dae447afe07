"""The ledger commits before its wait for a quorum, so a failover loses rows that were visible."""

import asyncio
import contextlib
import itertools

import msgspec
import pytest

from hitless.orchestrator.driver import ReservationRefusedError
from tests.control.test_ledger_locks import VIOLATIONS_SQL, Contenders
from tests.support.postgres import run_server
from tests.support.waiting import wait_until


@pytest.fixture
def servers():
    """The primary, its standby, and a stack for later servers."""
    with run_server() as primary, run_server(primary) as standby, contextlib.ExitStack() as stack:
        primary.change_settings(synchronous_standby_names="*")
        yield primary, standby, stack


@pytest.fixture
def database_config(servers):
    addresses = tuple(server.address for server in servers[:2])
    return msgspec.structs.replace(servers[0].create_database(), addresses=addresses)


def promote_standby(primary, standby, stack):
    primary.stop()
    standby.start()
    standby.run_program("pg_ctl", "-D", standby.data_directory, "promote")
    stack.enter_context(run_server(standby))
    standby.change_settings(synchronous_standby_names="*")


@pytest.mark.usefixtures("default_database_timeouts")
async def test_no_answer_rests_on_a_commit_that_the_failover_loses(servers, cloud, create_driver):
    contenders = Contenders(cloud, driver := await create_driver(1), seed=1)
    await contenders.add_guests()
    confirmed_ids, errors, cached_hosts = set(), [], {}

    async def move_guest(index):
        for item in await driver.list_migrations():  # Its earlier outcome may be unknown.
            confirmed_ids.add(item.move.migration_id)
            if item.move.guest_id == contenders.running_ids[index]:
                await driver.cancel_migration(item.move.migration_id)
        first, second = (contenders.create_move(index) for _ in range(2))
        if await driver.reserve([first], cordon=None, owner=""):
            confirmed_ids.add(first.migration_id)
            if await driver.exchange_reservations([first.migration_id], [second]):
                confirmed_ids.add(second.migration_id)

    async def refresh_hosts():
        revisions = {name: host.revision for name, host in cached_hosts.items()}
        cached_hosts.update(await driver.list_hosts(revisions))

    async def repeat_action(action, *arguments):
        for _ in itertools.takewhile(lambda _: not is_done.is_set(), range(100_000)):
            try:
                with contextlib.suppress(ReservationRefusedError):
                    await action(*arguments)
            except ConnectionError as error:
                errors.append(error)
                await asyncio.sleep(0.1)

    is_done = asyncio.Event()
    async with asyncio.TaskGroup() as tasks:
        for index in range(8):
            tasks.create_task(repeat_action(move_guest, index))
        tasks.create_task(repeat_action(cloud.schedule_guests))
        tasks.create_task(repeat_action(refresh_hosts))
        await wait_until(lambda: len(confirmed_ids) > 30, 120)
        await asyncio.to_thread(servers[1].stop)
        await wait_until(lambda: errors, 120)
        await asyncio.to_thread(promote_standby, *servers)
        earlier_count = len(confirmed_ids)
        await wait_until(lambda: len(confirmed_ids) > earlier_count + 30, 120)
        is_done.set()

    await refresh_hosts()
    assert cached_hosts == await driver.list_hosts({})
    stored_ids = {row["id"] for row in await cloud.database.fetch("SELECT id FROM migrations")}
    assert confirmed_ids <= stored_ids
    assert await cloud.database.fetch(VIOLATIONS_SQL) == []
