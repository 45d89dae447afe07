"""The unpin of hosts by a reload, and the restart that replaces a reload that fails."""

# ruff: noqa: F811

import os
import signal
import subprocess
import sys

import pytest

from hitless.orchestrator.driver import BlockedError
from hitless_openstack.node import compute_reload
from hitless_openstack.node.programs import CommandError
from tests.drivers.test_openstack import (  # noqa: F401
    HOSTS,
    agents,
    driver,
    new_driver,
    nova,
    pytestmark,
    unpin_all,
)

PINNED = {compute_reload.PIN_VARIABLE: "auto"}


def list_disabled_hosts(nova):
    return [host for host, service in nova.services.items() if service["status"] == "disabled"]


async def test_only_the_first_host_leaves_service_for_its_reload(nova, agents, driver):
    agents.reloadable, disabled_hosts = set(HOSTS), []
    agents.on_unpin = lambda node: disabled_hosts.append(list_disabled_hosts(nova))
    assert [await driver.set_cap("33") for _ in range(2)] == [False, True]
    assert (agents.reloaded, agents.unpinned) == (list(HOSTS), [])
    assert disabled_hosts == [["a"], [], [], []]
    assert all(member.acknowledged for member in await driver.list_members())


@pytest.mark.parametrize("host", HOSTS)
async def test_host_that_cannot_reload_is_restarted_under_a_cordon(nova, agents, driver, host):
    agents.reloadable, disabled_hosts = set(HOSTS) - {host}, {}
    agents.on_unpin = lambda node: disabled_hosts.update({node: list_disabled_hosts(nova)})
    await unpin_all(driver)
    assert (set(agents.reloaded), agents.unpinned) == (agents.reloadable, [host])
    assert disabled_hosts[host] == [host]
    assert list_disabled_hosts(nova) == []


async def test_reload_that_kills_a_guest_reaches_no_second_host(nova, agents, driver):
    agents.reloadable, server = set(HOSTS), nova.add_server("a")
    agents.on_unpin = lambda node: setattr(server, "is_guest_running", False)
    with pytest.raises(BlockedError, match=server.id):
        await unpin_all(driver)
    assert agents.reloaded == ["a"]


@pytest.fixture
def start_compute(tmp_path, monkeypatch):
    """The process prints a line when it has started, and runs `handler` on SIGHUP."""
    processes = []

    def get_main_pid(unit):
        return processes[0].pid if processes[0].poll() is None else 0

    def start_process(name="nova-compute", environment=PINNED, handler="lambda *_: print('reset')"):
        script = f"import signal, time; signal.signal(signal.SIGHUP, {handler}); print()"
        (tmp_path / name).write_text(f"{script}; time.sleep(60)")
        command = [sys.executable, tmp_path / name]
        environment = os.environ | environment | {"PYTHONUNBUFFERED": "1"}
        processes.append(subprocess.Popen(command, env=environment, stdout=subprocess.PIPE))
        processes[0].stdout.readline()
        return processes[0]

    monkeypatch.setattr(compute_reload, "_get_main_pid", get_main_pid)
    yield start_process
    with processes[0] as process:
        process.send_signal(signal.SIGKILL)


def test_reload_signals_the_process_and_requires_its_readiness(start_compute):
    process = start_compute()
    compute_reload.reload_compute("unit", ["true"])
    assert process.stdout.readline() == b"reset\n"
    with pytest.raises(CommandError, match="false exited"):
        compute_reload.reload_compute("unit", ["false"])


@pytest.mark.parametrize(
    ("options", "expected_message"),
    [
        ({"name": "podman"}, "is not nova-compute"),
        ({"environment": {compute_reload.PIN_VARIABLE: "6.4"}}, "lacks OS_UPGRADE"),
        ({"environment": PINNED | {"OS_NOVA_DISABLE_EVENTLET_PATCHING": "True"}}, "EVENTLET"),
        ({"handler": "signal.SIG_DFL"}, "no handler"),
    ],
)
def test_process_that_cannot_reload_gets_no_signal(start_compute, options, expected_message):
    process = start_compute(**options)
    with pytest.raises(CommandError, match=expected_message):
        compute_reload.reload_compute("unit", ["true"])
    process.terminate()
    assert (process.stdout.read(), process.wait()) == (b"", -signal.SIGTERM)
