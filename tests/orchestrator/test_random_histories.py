"""Any sequence of upgrades, restores and old disks keeps three invariants, and can be finished.

No wrong release or kernel stays unreported, no step runs twice or is skipped, and no host is
uncordoned without its gate.
"""

import asyncio
import contextlib
import random

import pytest

from hitless.orchestrator.driver import BlockedError
from hitless.orchestrator.model import records
from hitless.orchestrator.model.errors import RefusedError
from hitless_lab.simulator.driver import SimulatedDriver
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
SHUFFLED_STEPS = (
    "apply",
    "correct",
    "rollback",
    "backup",
    "restore",
    "defer",
    "remove",
    "old disk",
    "kill",
)
# Of the simulator's checker: a repeated effect on a node, and a skipped or early schema step.
STEP_VIOLATIONS = ("second ", " before ")


def watch_repetitions(cloud):
    """An effect may recur only in another operation or job, or if it was reverted or lost."""

    def handle_event(event):
        match getattr(event, "record", None):
            case records.OperationStarted():
                cloud.world.order_checker.allow_repetition()
            case records.ActionStarted(node, "install", _, release):
                kernel = cloud.world.scenario.upgrade.get_kernel(release)
                cloud.world.order_checker._effects.discard((node, "undo", kernel))
            case (
                records.JobStarted(node)
                | records.NodeFailed(node)
                | records.ManualCommand("host remove", node)
            ):
                cloud.world.order_checker.allow_repetition(node)

    cloud.world.event_listeners.append(handle_event)


def watch_gates(cloud, monkeypatch):
    """Return a list that receives each host which leaves a maintenance changed and unchecked."""
    world, checker, ungated_hosts = cloud.world, cloud.world.order_checker, []
    check_node, observe_cordon = SimulatedDriver.check_node, checker.observe_cordon
    observe_uncordon, checked_start_counts = checker.observe_uncordon, {}

    async def record_check(driver, node, baseline):
        start_count = world.nodes[node].start_count
        if not (blockers := await check_node(driver, node, baseline)):
            checked_start_counts[node] = start_count
        return blockers

    def record_cordon(node, rack, owner):
        if node in cloud.hosts and not world.capacity_checker.cordons[node]:
            checked_start_counts[node] = world.nodes[node].start_count
        observe_cordon(node, rack, owner)

    def record_uncordon(node, owner):
        is_last = owner in ("upgrade", "job") and world.capacity_checker.cordons[node] == {owner}
        is_registered = node in cloud.hosts and node not in world.removed_nodes
        if (
            is_last
            and is_registered
            and checked_start_counts[node] != world.nodes[node].start_count
        ):
            ungated_hosts.append(f"{node} at {asyncio.get_running_loop().time():.2f}")
        observe_uncordon(node, owner)

    monkeypatch.setattr(SimulatedDriver, "check_node", record_check)
    checker.observe_cordon, checker.observe_uncordon = record_cordon, record_uncordon
    return ungated_hosts


def list_unreported_nodes(cloud):
    """Return the nodes with a wrong release or kernel that the status does not account for."""
    status, world = cloud.get_status(), cloud.world
    if status.state in ("running", "rolling_back", "paused"):
        return []
    release = status.target_release if status.state == "ready_to_finalize" else world.version.floor
    reported = {item.subject.partition("/")[0] for item in status.blockers}
    reported.update(status.deferred_hosts, world.removed_nodes)
    kernel = world.scenario.upgrade.get_kernel(release)
    booted_nodes = world.reboot_nodes.difference(status.pending_reboots)
    return [
        name
        for name, node in world.nodes.items()
        if name not in reported
        and (node.release != release or (name in booted_nodes and node.booted_release != kernel))
    ]


async def apply_release(cloud, release):
    with contextlib.suppress(RefusedError, BlockedError):
        await cloud.leaders.call(lambda leader: leader.apply(release, POLICY, actor=ACTOR))


def install_disk(cloud, host, disk):
    """The disk holds the release, its bundles and the header. The kernel stays."""
    node, world = cloud.world.nodes[host], cloud.world
    if host not in cloud.orchestrator.state.maintenances and host not in world.removed_nodes:
        world.order_checker.remove_node(host)
        world.order_checker.allow_repetition(host)
        node.release, node.staged, node.successor_release = disk[0], dict(disk[1]), ""
        node.start_count, node.header = node.start_count + 1, disk[2]
        world.update_members(node)


def save_disks(cloud):
    nodes = cloud.world.nodes
    return {h: (nodes[h].release, dict(nodes[h].staged), nodes[h].header) for h in cloud.hosts}


def draw_steps(cloud, generator):
    for _ in range(STEP_COUNT):
        yield generator.choice(COMMANDS + EVENTS), generator.choice(cloud.hosts[2:5])


def shuffle_steps(cloud, generator):
    """Each kind twice, since `draw_steps` rarely finds a host that an old disk would change."""
    nodes, hosts = cloud.world.nodes, cloud.hosts[2:5]
    yield "save disk", hosts[0]
    for name in generator.sample(SHUFFLED_STEPS * 2, 2 * len(SHUFFLED_STEPS)):
        changed = [host for host in cloud.hosts if nodes[host].release != "1"]
        yield name, generator.choice(changed if name == "old disk" and changed else hosts)


async def disturb_cloud(cloud, generator, list_steps):
    world, backup, disks = cloud.world, [], {}
    async with asyncio.TaskGroup() as commands:
        for name, host in list_steps(cloud, generator):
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
                disks = save_disks(cloud)
            elif name == "old disk" and disks:
                install_disk(cloud, host, disks[host])
            elif name == "kill":
                cloud.leaders.kill()
            await asyncio.sleep(generator.choice((0.3, 2, 10, 40, 200)))


# Seeds 0, 8, 15, 37 and 50 once left a host on the wrong kernel, or with a reboot that never ended.
# Seeds 1, 27 and 50 once uncordoned a host without its gate, and 15 repeated an undo.
@pytest.mark.parametrize("kernels", [[2], [2, FIX]], ids=["one kernel", "two kernels"])
@pytest.mark.parametrize(
    ("seed", "list_steps"),
    [(seed, draw_steps) for seed in (*range(16), 27, 37, 50)]
    + [(seed, shuffle_steps) for seed in (*range(12), 36)],
)
@on_virtual_loop
async def test_remedies_bring_every_node_to_the_clouds_release(
    seed, list_steps, kernels, monkeypatch
):
    async with create_cloud(kernels) as cloud:
        watch_repetitions(cloud)
        ungated_hosts = watch_gates(cloud, monkeypatch)
        await cloud.apply()
        await asyncio.wait_for(disturb_cloud(cloud, random.Random(seed), list_steps), 20000)
        await asyncio.sleep(700)
        assert list_unreported_nodes(cloud) == []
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
        assert ungated_hosts == []
        world.order_checker.check_end(release, (), is_final=True)
        violations, patterns = world.findings.violations, SAFETY_VIOLATIONS + STEP_VIOLATIONS
        violations[:] = [v for v in violations if any(s in v.detail for s in patterns)]


async def roll_back_with_old_disks(host_count, *, has_bundle):
    """Return the nodes with a wrong kernel that the status omits."""
    async with create_cloud([2]) as cloud:
        if has_bundle:
            await cloud.orchestrator.stage("2", actor="test")
        await cloud.wait_until(lambda: all(node.header for node in cloud.world.nodes.values()))
        disks = save_disks(cloud)
        await cloud.apply()
        await cloud.wait_for_state("ready_to_finalize")
        for host in cloud.hosts[1 : 1 + host_count]:
            install_disk(cloud, host, disks[host])
        await restore_journal(cloud, 0)
        await cloud.wait_for_state("paused")
        await cloud.roll_back()
        await cloud.wait_for_state("rolled_back")
        return list_unreported_nodes(cloud)


@pytest.mark.parametrize("host_count", [1, 2])
@on_virtual_loop
async def test_rollback_after_a_restore_undoes_the_kernel_of_a_host_with_an_old_disk(host_count):
    assert await roll_back_with_old_disks(host_count, has_bundle=False) == []


@on_virtual_loop
async def test_rollback_after_a_restore_undoes_the_kernels_of_old_disks_that_have_the_bundle():
    assert await roll_back_with_old_disks(1, has_bundle=True) == []
