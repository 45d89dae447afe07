"""Faults between the source's decision and its delivery, which still cost time or packets."""

import asyncio
import os
import signal

from hitless_lab.guest.protocol import Operation
from tests.migration.clients import Load, connect
from tests.migration.cluster import run_cluster
from tests.support.known_issues import expect_known_issue, mark_known_issue
from tests.support.waiting import wait_until

LINK_FAILURE = """
intercept(record.Decision, 'record_switch', lambda: os.system('ip link set migration down'))
"""
STOP_AT_DECISION = """
stop = lambda: os.kill(os.getpid(), signal.SIGSTOP)
intercept(record.Decision, 'record_switch', stop, after=True)
"""


@mark_known_issue("migration-fault-after-decision")
async def test_guest_runs_although_neither_the_link_nor_the_conductor_delivers(guest_path):
    async with run_cluster(guest_path, patches=(LINK_FAILURE, "")) as cluster:
        spec = await cluster.start_guest(4)
        await (await connect(spec.address)).call(Operation.ECHO)
        cluster.hosts[0].arm_patch()
        migration = await cluster.start_migration(spec)
        assert (await migration.wait_for_outcome()).status == "switched"
        await asyncio.sleep(1)
        states = [(await host.get_report(spec)).state for host in cluster.hosts]
        with expect_known_issue():
            assert "running" in states


@mark_known_issue("migration-fault-after-decision")
async def test_packets_held_on_the_source_arrive_although_the_link_stays_down(guest_path):
    async with run_cluster(guest_path, patches=(LINK_FAILURE, "")) as cluster:
        spec = await cluster.start_guest(4)
        cluster.hosts[0].arm_patch()
        async with Load(spec.address, bulk=False, lossless=False) as load:
            assert (await cluster.migrate(spec)).status == "switched"
        with expect_known_issue():
            assert not load.ping_times.keys() - load.round_trips_s.keys()


@mark_known_issue("migration-fault-after-decision")
async def test_guest_survives_a_power_loss_before_the_decision_leaves_the_source(guest_path):
    async with run_cluster(guest_path, patches=(STOP_AT_DECISION, "")) as cluster:
        source, spec = cluster.hosts[0], await cluster.start_guest(4)
        await (await connect(spec.address)).call(Operation.ECHO)
        pid = await source.get_hypervisor_pid()
        source.arm_patch()
        migration = await cluster.start_migration(spec)
        await wait_until(lambda: not source.is_patch_armed())
        os.kill(pid, signal.SIGSTOP)
        source.shut_down()
        source.client = source.create_client()
        await source.start_in_namespace("")
        await migration.advance("copying", source)
        outcome = await migration.wait_for_outcome()
        with expect_known_issue():
            assert outcome.status == "switched"
