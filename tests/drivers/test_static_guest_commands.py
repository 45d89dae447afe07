"""Guest commands that misbehave, on the event loop of the server."""

import asyncio
import contextlib
import sys

import pytest
import uvloop

from hitless.drivers.static.config import GuestCommands
from hitless.drivers.static.guests import commands as commands_module
from hitless.drivers.static.guests.commands import CommandError, CommandRunner, Listing
from hitless.drivers.static.guests.workers import WorkerError, WorkerPool
from tests.drivers.hypervisor_mock import Hypervisor
from tests.support.waiting import wait_until

pytestmark = pytest.mark.timeout(120)


def test_worker_that_exits_before_its_request_is_named():
    async def send_request():
        async with WorkerPool(100).lease_worker(("sh", "-c", "echo no URI >&2; exit 3")) as worker:
            await wait_until(lambda: not worker.is_usable)
            await worker.exchange_line(b"{}", 60)

    with pytest.raises(WorkerError, match="sh exited with 3: no URI"):
        uvloop.run(send_request())


@pytest.mark.parametrize(("keeps_running", "descriptor"), [(False, 1), (False, 2), (True, 2)])
def test_command_with_endless_output_is_killed(keeps_running, descriptor):
    command = ("sh", "-c", f"head -c 20M /dev/zero >&{descriptor}; sleep 100")
    commands = GuestCommands((), *[command] * 4, timeout_s=60, keeps_running=keeps_running)
    with (
        contextlib.closing(CommandRunner()) as runner,
        pytest.raises(CommandError, match=r"guests\.list: sh printed over 16 MiB"),
    ):
        uvloop.run(runner.query(commands, "list", {"host": "a"}, Listing))


async def test_host_that_has_failed_takes_no_slot_of_the_others(
    fleet, elect_leader, monkeypatch, tmp_path
):
    monkeypatch.setattr(commands_module, "_MAX_PROCESS_COUNT", 1)
    script = f"""import os, sys, time
if "node-1" not in input():
    sys.exit(print('{{"memory_mib": 1, "guests": []}}'))
if os.path.exists("{tmp_path}/failed"):
    open("{tmp_path}/hanging", "w")
    time.sleep(100)
sys.exit(open("{tmp_path}/failed", "w").name)"""
    Hypervisor(fleet, list=[sys.executable, "-Sc", script], timeout_s=100)
    driver = await elect_leader()
    await driver.list_hosts({})
    retry = asyncio.create_task(driver.prepare_reboot("node-1"))
    await wait_until((tmp_path / "hanging").exists, timeout_s=60)
    await driver.prepare_reboot("node-0")
    assert not retry.done()
    retry.cancel()
    await asyncio.wait([retry])


async def test_guest_id_with_control_characters_survives_a_takeover(fleet, elect_leader):
    move = await Hypervisor(fleet).create_move("\0\x1b[2J\u202e\r\n😀")
    assert await (await elect_leader()).reserve([move], cordon=None, owner="upgrade")
    assert [item.move for item in await (await elect_leader()).list_migrations()] == [move]
