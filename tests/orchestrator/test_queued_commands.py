"""A command that runs, or waits in the job queue, yields to an opposite one that follows it."""

import asyncio

import pytest

from hitless.orchestrator.model import records
from hitless.orchestrator.model.errors import RefusedError
from hitless.orchestrator.runtime.manual import ManualOperations
from hitless_lab.simulator.driver import SimulatedDriver
from tests.orchestrator.harness import ACTOR, Cloud, on_virtual_loop


@pytest.fixture
def cordon_gate(monkeypatch):
    """Each cordon waits, before its effect, until `is_open` is set."""

    class Gate:
        is_reached = is_open = False

    async def cordon_later(driver, node, owner):
        Gate.is_reached = True
        while not Gate.is_open:
            await asyncio.sleep(0.1)
        return await cordon(driver, node, owner)

    cordon = SimulatedDriver.cordon
    monkeypatch.setattr(SimulatedDriver, "cordon", cordon_later)
    return Gate


@on_virtual_loop
async def test_uncordon_ends_a_running_drain():
    async with Cloud() as cloud:
        manual, host = ManualOperations(cloud.orchestrator), cloud.hosts[2]
        drain = asyncio.create_task(manual.drain_host(host, actor=ACTOR))
        await cloud.wait_until(lambda: cloud.list_records(records.MigrationStarted))
        await manual.uncordon_host(host, actor=ACTOR)
        with pytest.raises(RefusedError, match="`host uncordon` has run"):
            await drain
        assert cloud.world.ledger.hosts[host].cordons == ()
        assert cloud.world.migrator.unfinished == {}


@on_virtual_loop
async def test_late_cordon_of_a_drain_does_not_undo_an_uncordon(cordon_gate):
    async with Cloud() as cloud:
        manual, host = ManualOperations(cloud.orchestrator), cloud.hosts[2]
        drain = asyncio.create_task(manual.drain_host(host, actor=ACTOR))
        await cloud.wait_until(lambda: cordon_gate.is_reached)
        await manual.uncordon_host(host, actor=ACTOR)
        cordon_gate.is_open = True
        with pytest.raises(RefusedError, match="`host uncordon` has run"):
            await drain
        assert cloud.world.ledger.hosts[host].cordons == ()
        assert cloud.list_records(records.MigrationStarted) == []


@pytest.mark.parametrize("opposite", ["host uncordon", "host defer", "host remove"])
@on_virtual_loop
async def test_queued_command_is_refused_after_its_opposite(cordon_gate, opposite):
    async with Cloud() as cloud:
        manual, host = ManualOperations(cloud.orchestrator), cloud.hosts[3]
        running = asyncio.create_task(manual.drain_host(cloud.hosts[2], actor=ACTOR))
        await cloud.wait_until(lambda: cordon_gate.is_reached)
        command = manual.drain_host if opposite == "host uncordon" else manual.update_node
        queued = asyncio.create_task(command(host, actor=ACTOR))
        await asyncio.sleep(1)
        if opposite == "host uncordon":
            await manual.uncordon_host(host, actor=ACTOR)
        elif opposite == "host defer":
            await manual.defer_host(host, deferred=True, actor=ACTOR)
        else:
            await manual.remove_host(host, powered_off=False, actor=ACTOR)
        cordon_gate.is_open = True
        await running
        with pytest.raises(RefusedError, match=f"`{opposite}` has run for {host}"):
            await queued
        assert records.ManualCommand("host drain", host) not in cloud.list_records(
            records.ManualCommand
        )
        assert cloud.list_records(records.JobStarted) == []
