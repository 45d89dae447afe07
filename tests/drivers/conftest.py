import asyncio
import contextlib

import pytest

from hitless.database.client import Database
from hitless.drivers.adapter import DriverAdapter
from hitless.orchestrator.model.clock import SystemClock
from hitless.orchestrator.planning.drain.planner import create_planner
from hitless.orchestrator.runtime.core import Orchestrator
from hitless.server.leadership.election import Candidate
from hitless.server.storage.store import JournalStore, PostgresJournal
from tests.drivers.static_fleet import NodeRouter, run_static_fleet
from tests.support.database_timeouts import long_database_timeouts  # noqa: F401


@pytest.fixture
def first_manifest_keys():
    return {}


@pytest.fixture
async def fleet(database_config, first_manifest_keys):
    async with run_static_fleet(database_config, first_manifest_keys) as fleet:
        yield fleet


@pytest.fixture
async def start_orchestrator(fleet, database_config):
    """Returns the orchestrator of epoch 1, on `fleet` with the given driver."""

    async def stop_task(task):
        task.cancel()
        with contextlib.suppress(asyncio.CancelledError):
            await task

    async def start(driver):
        stack.push_async_callback((database := Database(database_config)).close)
        stack.push_async_callback((driver := DriverAdapter(driver)).close)
        await (store := JournalStore(database)).create_tables()
        epoch = await Candidate(database, "server").win_election()
        orchestrator = Orchestrator(
            clock=SystemClock(),
            journal=PostgresJournal(store, epoch),
            driver=driver,
            nodes=NodeRouter(fleet.agents, epoch),
            bundles=fleet.bundles,
            create_drain_planner=create_planner,
        )
        fleet.schema_table = orchestrator.recovery
        stack.push_async_callback(stop_task, asyncio.create_task(orchestrator.run()))
        await orchestrator.wait_until_ready()
        return orchestrator

    async with contextlib.AsyncExitStack() as stack:
        yield start


@pytest.fixture
async def elect_leader(fleet):
    drivers = []

    async def create_fenced_driver():
        drivers.append(await fleet.create_driver(len(drivers) + 1))
        await drivers[-1].fence(len(drivers))
        return drivers[-1]

    yield create_fenced_driver
    for driver in drivers:
        await driver.close()


@pytest.fixture
async def orchestrator(fleet, start_orchestrator):
    return await start_orchestrator(await fleet.create_driver(1))


@pytest.fixture
def driver_options():
    """Further fields of the OpenStack driver's configuration. A module can override it."""
    return {}
