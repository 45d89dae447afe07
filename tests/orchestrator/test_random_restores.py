"""Draws a history, an earlier state for each store, and silent nodes, and checks the recovery.

`python -m tests.orchestrator.test_random_restores FIRST_SEED COUNT` runs more seeds.
"""

import asyncio
import contextlib
import copy
import dataclasses
import random
import sys

import pytest

from hitless.orchestrator.driver import BlockedError, CloudVersion
from hitless.orchestrator.model import records
from hitless.orchestrator.model.errors import RefusedError
from hitless.orchestrator.runtime.manual import ManualOperations
from hitless_lab.simulator.loop import run_virtual
from tests.orchestrator.harness import ACTOR, Cloud

FIX = "2.0.1"
UPGRADE = {"releases": [1, 2, FIX], "format_versions": {FIX: 2}, "replaced_releases": [2]}
_WITNESS_COUNT = 5
_CLOUD_FIELDS = ("_cap", "_contracted", "_pending_schema_steps")  # Of the checker.
_END_STATES = ("idle", "finalized", "rolled_back")


@dataclasses.dataclass
class Snapshot:
    entry_count: int
    version: CloudVersion
    row_counts: dict
    checker_fields: dict
    cordoned_hosts: set
    headers: dict


class Model:
    """What has really happened, which no restore changes."""

    def __init__(self, generator):
        self.generator = generator
        self.snapshots, self.violations = [], []
        self.cordoned_hosts = set()
        self.contracted_release = "1"
        self.allowed_releases = {"1"}  # That a node may switch to.
        self.is_unfinished = False
        fleet = {"reboot_required_ranges": [[0, 1]] * (generator.random() < 0.3)}
        self.cloud = Cloud(self._check_effect, upgrade=UPGRADE, fleet=fleet)
        self.world = self.cloud.world
        self.world.event_listeners.append(self._follow_entry)
        observe_release = self.world.order_checker.observe_release

        def check_release(node, release):
            if release not in self.allowed_releases:
                self.violations.append(f"{node} runs {release}, not {self.allowed_releases}")
            observe_release(node, release)

        self.world.order_checker.observe_release = check_release

    def _check_effect(self, session, label, moment):
        if self.world.version.contracted != "1":
            self.contracted_release = self.world.version.contracted
            self.allowed_releases = {self.contracted_release}
        if label.startswith("driver undo") and self.contracted_release != "1":
            self.violations.append(f"{label} follows the contract")
        return "deliver"

    def _follow_entry(self, event):
        match event:
            case records.Entry(record=records.OperationFinished()):
                self.allowed_releases = {self.world.version.cap}
                self.is_unfinished = False
            case records.Entry(record=records.ActionStarted()):
                self.is_unfinished = True

    def save_snapshot(self):
        world, checker = self.world, self.world.order_checker
        snapshot = Snapshot(
            len(world.journal),
            world.version,
            dict(world.converted_row_counts),
            {name: copy.deepcopy(getattr(checker, name)) for name in _CLOUD_FIELDS},
            self.list_cordoned_hosts(),
            {name: node.header for name, node in world.nodes.items()},
        )
        self.snapshots.append(snapshot)

    def list_cordoned_hosts(self):
        return {n for n, host in self.world.ledger.hosts.items() if "operator" in host.cordons}

    async def apply(self, release):
        self.allowed_releases.add(release)
        await self.cloud.apply(release)

    async def run_history(self):
        cloud, generator = self.cloud, self.generator
        await asyncio.sleep(1)
        self.save_snapshot()
        for _ in range(generator.randint(1, 7)):
            with contextlib.suppress(RefusedError, BlockedError):
                await self._run_command(cloud.get_status().state)
            await asyncio.sleep(generator.choice((1, generator.uniform(1, 8), 200)))
            self.save_snapshot()

    async def _run_command(self, state):
        cloud, generator = self.cloud, self.generator
        if generator.random() < 0.15:
            host, manual = generator.choice(cloud.hosts[-2:]), ManualOperations(cloud.orchestrator)
            change = manual.uncordon_host if host in self.cordoned_hosts else manual.cordon_host
            await change(host, actor=ACTOR)
            self.cordoned_hosts ^= {host}
        elif state in _END_STATES:
            await self.apply("2")
        elif generator.random() < 0.35:
            cloud.world.order_checker.allow_repetition()
            await cloud.roll_back()
        elif state in ("running", "rolling_back"):
            await cloud.orchestrator.pause(actor=ACTOR)
        elif generator.random() < 0.2:
            await self.apply(FIX)
        else:
            await (cloud.resume() if state == "paused" else cloud.finalize())

    async def restore_stores(self):
        """Return the silent hosts."""
        cloud, world, generator = self.cloud, self.world, self.generator
        previous = cloud.leaders.current
        cloud.leaders.kill()
        await asyncio.sleep(1)  # For the writes in flight.
        journal_fault = generator.choice(("restore", "restore", "loss", "old disk", "none"))
        snapshot = generator.choice(self.snapshots)
        # Without a mark in the journal, only the version shows a restore of the cloud.
        is_marked = journal_fault in ("restore", "loss")
        is_noticeable = is_marked or snapshot.version != world.version
        # No leader can keep a booting node from a schema that the restore has removed.
        is_booting = not all(node.is_powered for node in world.nodes.values())
        if generator.random() < 0.6 and is_noticeable and not is_booting:
            self._restore_cloud(snapshot)
        if journal_fault != "none":
            count = 0 if journal_fault == "loss" else generator.choice(self.snapshots).entry_count
            del world.journal[count:]
        if journal_fault == "restore":
            entry = records.Entry(len(world.journal) + 1, 0, 0, records.JournalRestored())
            world.journal.append(entry)
        silent_hosts = generator.sample(cloud.hosts, generator.choice((0, 0, 1, 4, 6)))
        for host in silent_hosts:
            cloud.stop_component(host, "node_agent")
        if len(silent_hosts) < _WITNESS_COUNT - 1 and generator.random() < 0.5:
            name = generator.choice(cloud.hosts[2:-2])  # It has no reboot and no cordon.
            world.nodes[name].header = generator.choice(self.snapshots).headers[name]
        world.order_checker.allow_repetition()
        await cloud.wait_until(lambda: cloud.leaders.current is not previous, interval_s=1)
        await cloud.orchestrator.wait_until_ready()
        if is_marked and self.is_unfinished:
            assert cloud.get_status().state not in _END_STATES
        return silent_hosts

    def _restore_cloud(self, snapshot):
        world = self.world
        world.version, world.converted_row_counts = snapshot.version, dict(snapshot.row_counts)
        for name, value in snapshot.checker_fields.items():
            setattr(world.order_checker, name, copy.deepcopy(value))
        for name in self.list_cordoned_hosts() - snapshot.cordoned_hosts:
            cordons = tuple(set(world.ledger.hosts[name].cordons) - {"operator"})
            world.ledger.update_host(name, cordons=cordons)
            world.order_checker.observe_uncordon(name, "operator")

    async def end_operation(self, rolls_back):
        """Follow the runbook. Return whether the cloud is in no operation."""
        cloud = self.cloud
        status = cloud.orchestrator.get_status(self.world.version)
        with contextlib.suppress(RefusedError, BlockedError):
            for node in list(cloud.orchestrator.state.job_failures):
                await ManualOperations(cloud.orchestrator).update_node(node, actor=ACTOR)
        with contextlib.suppress(RefusedError, BlockedError):
            if rolls_back and status.can_roll_back:
                self.world.order_checker.allow_repetition()
                await cloud.roll_back()
            elif status.needs_resume:
                await cloud.resume()
            elif status.state == "ready_to_finalize":
                await cloud.finalize()
        await asyncio.sleep(60)
        return cloud.orchestrator.get_status(self.world.version).state in _END_STATES


async def run_restore(seed):
    generator = random.Random(seed)
    model = Model(generator)
    async with model.cloud as cloud:
        await model.run_history()
        silent_hosts, rolls_back = await model.restore_stores(), generator.random() < 0.5
        await asyncio.sleep(generator.choice((0, 10, 60)))
        await model.end_operation(rolls_back)
        for host in silent_hosts:
            cloud.continue_components(host)
        await asyncio.sleep(30)
        for _ in range(20):
            if await model.end_operation(rolls_back):
                break
        status, world, release = cloud.get_status(), model.world, model.contracted_release
        assert model.violations == []
        assert (status.state in _END_STATES, status.blockers) == (True, ())
        assert world.version == CloudVersion(release, release, release)
        assert {node.release for node in world.nodes.values()} == {release}
        kernels = {world.nodes[name].booted_release for name in world.reboot_nodes}
        assert kernels <= {world.scenario.upgrade.get_kernel(release)}
        cordons = {name: set(host.cordons) for name, host in world.ledger.hosts.items()}
        assert {n: c for n, c in cordons.items() if c} == {
            name: {"operator"} for name in model.cordoned_hosts
        }


@pytest.mark.parametrize("first_seed", [0, 25, 50, 75])
def test_recovery_keeps_the_history_and_can_be_finished(first_seed):
    for seed in range(first_seed, first_seed + 25):
        print(f"seed={seed}")
        run_virtual(run_restore(seed))


@pytest.mark.parametrize("seed", [1116, 1512, 1664])
def test_seeds_that_have_found_bugs(seed):
    run_virtual(run_restore(seed))


if __name__ == "__main__":
    first, count = map(int, sys.argv[1:])
    failure_count = 0
    for current_seed in range(first, first + count):
        try:
            run_virtual(run_restore(current_seed))
        except AssertionError as error:
            failure_count += 1
            print(f"seed={current_seed}: {error}")
    sys.exit(f"{failure_count} of {count} seeds failed" if failure_count else 0)
