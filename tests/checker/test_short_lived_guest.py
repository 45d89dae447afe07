"""A guest that starts and is deleted between two scans still has a process in the history."""

import asyncio
import types

import pytest

from hitless_lab.checker.history import History
from hitless_lab.launcher.lifecycle import LaunchOptions, open_lab
from hitless_lab.load.population import Population
from hitless_lab.load.traffic import ApiTraffic
from hitless_lab.probes import watcher as watcher_module
from hitless_lab.processes import list_processes
from hitless_lab.scenario import load_scenario
from hitless_lab.scenario_values import DEFAULT_POOL
from tests.support.lab import write_scenario
from tests.support.waiting import wait_until

pytestmark = pytest.mark.lab


def create_worker(observer):
    """Like a Worker, but in this process."""
    return types.SimpleNamespace(call=lambda method, *arguments: method(observer, *arguments))


class IdleShard:
    async def call(self, method, *arguments):
        pass


async def test_guest_is_seen_before_its_delete(tmp_path, monkeypatch):
    async def skip_scans(_):
        await asyncio.Event().wait()

    monkeypatch.setattr(watcher_module.ProcessWatcher, "_keep_scanning", skip_scans)
    path = write_scenario(tmp_path, "smoke", fleet={"control_node_count": 1})
    async with open_lab(load_scenario(path), LaunchOptions(tmp_path / "lab")) as lab:
        watcher, history = watcher_module.ProcessWatcher(lab.directory), History()
        traffic = create_worker(ApiTraffic(lab))
        population = Population(lab, history, traffic, [IdleShard()], create_worker(watcher))
        await population.create_guests(1, 4, 0, None, DEFAULT_POOL)
        await population.stop_churn()
        [guest] = history.guests

        def is_running():
            return any(process.guest_id == guest.guest_id for process in list_processes(lab))

        await wait_until(is_running, 60)
        await population.delete_guest(guest.guest_id)
        await wait_until(lambda: not is_running(), 60)
        await watcher.finish()
    assert guest.guest_id in {process.guest_id for process in await watcher.list_processes()}
