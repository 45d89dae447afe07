"""After any sequence of upgrades, restores and old disks, every node ends on the right release."""

import asyncio
import contextlib
import random

import pytest

from hitless.orchestrator.driver import BlockedError
from hitless.orchestrator.environment import RefusedError
from tests.orchestrator.harness import ACTOR, on_virtual_loop
from tests.orchestrator.test_random_commands import POLICY, SAFETY_VIOLATIONS, run_command
from tests.orchestrator.test_recovery import restore_journal
from tests.orchestrator.test_release_history import bundle_store  # noqa: F401
from tests.orchestrator.test_replacement import FIX, create_cloud

STEP_COUNT = 20
COMMANDS = (
    "rollback",
    "pause",
    "resume",
    "resume",
    "finalize",
    "defer",
    "undefer",
    "remove",
    "postpone",
    "reboot",
)
EVENTS = ("apply", "apply", "correct", "backup", "restore", "save disk", "old disk", "kill")


async def apply_release(cloud, release):
    with contextlib.suppress(RefusedError, BlockedError):
        await cloud.leaders.call(lambda leader: leader.apply(release, POLICY, actor=ACTOR))


def install_disk(cloud, host, disk):
    """The disk holds the release and its bundles. The kernel stays."""
    node, world = cloud.world.nodes[host], cloud.world
    if host not in cloud.orchestrator.state.maintenances and host not in world.removed_nodes:
        world.order_checker.remove_node(host)
        node.release, node.staged, node.successor_release = disk[0], dict(disk[1]), ""
        node.start_count += 1
        world.update_members(node)


async def disturb_cloud(cloud, generator):
    world, backup, disks = cloud.world, [], {}
    async with asyncio.TaskGroup() as commands:
        for _ in range(STEP_COUNT):
            name, host = generator.choice(COMMANDS + EVENTS), generator.choice(cloud.hosts[2:5])
            print(
                f"{asyncio.get_running_loop().time():.2f} {cloud.get_status().state}: {name} {host}"
            )
            if name in COMMANDS:
                commands.create_task(run_command(cloud, name, host))
            elif name in ("apply", "correct"):
                commands.create_task(apply_release(cloud, "2" if name == "apply" else FIX))
            elif name == "backup":
                backup = list(world.journal)
            elif name == "restore":
                await cloud.wait_until(lambda: not cloud.leaders.current.is_replaced)
                await restore_journal(cloud, len(backup))
            elif name == "save disk":
                disks = {
                    h: (world.nodes[h].release, dict(world.nodes[h].staged)) for h in cloud.hosts
                }
            elif name == "old disk" and disks:
                install_disk(cloud, host, disks[host])
            elif name == "kill":
                cloud.leaders.kill()
            await asyncio.sleep(generator.choice((0.3, 2, 10, 40, 200)))


# Seeds 0, 8, 15, 37 and 50 once left a host on the wrong kernel, or with a reboot that never ended.
@pytest.mark.parametrize("kernels", [[2], [2, FIX]], ids=["one kernel", "two kernels"])
@pytest.mark.parametrize("seed", [*range(16), 37, 50])
@on_virtual_loop
async def test_remedies_bring_every_node_to_the_clouds_release(seed, kernels):
    async with create_cloud(kernels) as cloud:
        await cloud.apply()
        await asyncio.wait_for(disturb_cloud(cloud, random.Random(seed)), 20000)
        for _ in range(3):
            for name in ("undefer", "uncordon", "reboot"):
                for host in cloud.hosts:
                    await run_command(cloud, name, host)
            for name in ("resume", "finalize"):
                await run_command(cloud, name)
                await asyncio.sleep(700)

        status, world = cloud.get_status(), cloud.world
        assert status.state in ("finalized", "rolled_back", "idle"), status.blockers
        assert (status.blockers, status.pending_reboots) == ((), ())
        release = world.version.contracted
        assert {(node.release, node.successor_release) for node in world.nodes.values()} == {
            (release, "")
        }
        kernel = world.scenario.upgrade.get_kernel(release)
        assert {world.nodes[name].booted_release for name in world.reboot_nodes} <= {kernel}
        assert not any(host.cordons for host in world.ledger.hosts.values())
        violations = world.findings.violations
        violations[:] = [v for v in violations if any(s in v.detail for s in SAFETY_VIOLATIONS)]
