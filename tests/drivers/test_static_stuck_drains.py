"""A drain of the static driver goes on after a late guest, and names a copy that has stalled."""

import pytest

from hitless.orchestrator.runtime import node_actions
from tests.drivers.hypervisor_mock import Hypervisor
from tests.drivers.static_fleet import REBOOT
from tests.drivers.test_static import POLICY
from tests.drivers.test_static_guest_accounting import clock  # noqa: F401
from tests.drivers.test_static_guests import start_move
from tests.support.waiting import wait_until

pytestmark = pytest.mark.timeout(180)


async def test_guest_that_starts_during_the_install_is_drained(
    fleet, start_orchestrator, monkeypatch
):
    monkeypatch.setattr(node_actions, "_PREPARE_REBOOT_TIMEOUT_S", 0)
    hypervisor, directory = Hypervisor(fleet, "switch"), fleet.directory
    script = f"cd {directory}; touch installing-{{node}}; until [ -e go ]; do sleep 0.05; done"
    commands = {"install": ["sh", "-c", script], "reboot": ["touch", f"{directory}/rebooting"]}
    fleet.add_bundle("2", upgrades_from=["1"], reboot=REBOOT | commands | {"timeout_s": 120})
    orchestrator = await start_orchestrator(await fleet.create_driver(1))
    await orchestrator.apply("2", POLICY, actor="test")
    [path] = await wait_until(lambda: list(directory.glob("installing-*")), timeout_s=60)
    hypervisor.add_guest("late", name := path.name.removeprefix("installing-"))
    (directory / "go").touch()
    await wait_until((directory / "rebooting").exists, timeout_s=60)
    assert hypervisor.list_guests(name) == []


async def test_copy_without_progress_is_a_blocker(fleet, elect_leader, clock):  # noqa: F811
    move, driver = await Hypervisor(fleet).create_move(), await elect_leader()
    await start_move(driver, move)

    async def get_copied_mib():
        return (await driver.list_migrations())[0].copied_mib

    async def find_blockers():
        await driver.list_migrations()
        return await driver.check_cloud()

    await wait_until(get_copied_mib, timeout_s=60)
    clock.offset_s = 1000
    [blocker] = await wait_until(find_blockers, timeout_s=60)
    assert "the migration of guest: it has copied nothing to node-1" in blocker.detail
