"""The report's ticket and outstanding work, compared with what the simulated nodes run."""

import pytest

from hitless.cli.report import format_report
from hitless.orchestrator.model.errors import RefusedError
from hitless.orchestrator.model.policy import Policy
from hitless.orchestrator.model.report import ReportSelector, build_reports, select_reports
from hitless.orchestrator.runtime.manual import ManualOperations
from tests.orchestrator.harness import ACTOR, on_virtual_loop
from tests.orchestrator.test_failure_budget import create_cloud, fail_reboots

POLICY = Policy(max_hosts_in_maintenance=2, soak_s=0)


def get_latest_report(cloud):
    return build_reports(cloud.world.journal)[-1][-1]


def get_node_kinds(report):
    return {item.subject: item.kind for item in report.outstanding if item.kind != "step"}


def list_steps(report):
    return [item.subject for item in report.outstanding if item.kind == "step"]


@on_virtual_loop
async def test_report_names_lost_deferred_and_unrebooted_hosts_until_each_is_done():
    async with create_cloud() as cloud:
        manual = ManualOperations(cloud.orchestrator)
        postponed, deferred = cloud.hosts[-2:]
        lost = fail_reboots(cloud, {3})
        await manual.postpone_reboot(postponed, actor=ACTOR)
        await cloud.apply(max_deferred_hosts=2)
        await manual.defer_host(deferred, deferred=True, actor=ACTOR)
        await cloud.wait_for_state("paused")
        report = get_latest_report(cloud)
        expected = {lost[0]: "lost", deferred: "deferred", postponed: "reboot"}
        assert get_node_kinds(report) == expected
        assert {"activate", "hold"} <= set(list_steps(report))
        assert f"  reboot (1): needs a reboot for release 2\n    {postponed}\n" in "\n".join(
            format_report(report)
        )

        cloud.world.nodes[lost[0]].can_boot.set()
        await manual.defer_host(deferred, deferred=False, actor=ACTOR)
        await cloud.wait_for_state("ready_to_finalize")
        report = get_latest_report(cloud)
        assert get_node_kinds(report) == {postponed: "reboot"}
        assert list_steps(report)[0] == "hold"

        await cloud.finalize()
        await cloud.wait_for_state("finalized")
        assert [item.subject for item in get_latest_report(cloud).outstanding] == [postponed]
        await manual.reboot_host(postponed, actor=ACTOR)
        await cloud.wait_for_state("finalized")
        assert get_latest_report(cloud).outstanding == []
        cloud.assert_settled("2")


@on_virtual_loop
async def test_paused_upgrade_lists_exactly_the_nodes_on_the_old_release():
    async with create_cloud() as cloud:
        await cloud.apply()
        await cloud.wait_until(lambda: cloud.get_status().completed_host_count >= 4, interval_s=1)
        await cloud.orchestrator.pause(actor=ACTOR)
        await cloud.wait_until(lambda: not cloud.get_status().in_maintenance, interval_s=1)
        await cloud.wait_for_state("paused")
        old_nodes = [name for name, node in cloud.world.nodes.items() if node.release == "1"]
        assert old_nodes
        assert get_node_kinds(get_latest_report(cloud)) == dict.fromkeys(old_nodes, "unchanged")


@on_virtual_loop
async def test_removed_host_stays_in_the_report_of_the_finalized_upgrade():
    async with create_cloud() as cloud:
        lost = fail_reboots(cloud, {3})
        await cloud.apply(finalize=True, max_deferred_hosts=1)
        await cloud.wait_for_state("paused")
        await ManualOperations(cloud.orchestrator).remove_host(
            lost[0], powered_off=True, actor=ACTOR
        )
        await cloud.wait_for_state("finalized")
        assert get_node_kinds(get_latest_report(cloud)) == {lost[0]: "removed"}


@on_virtual_loop
async def test_each_attempt_keeps_its_ticket_and_what_it_left():
    async with create_cloud() as cloud:
        await cloud.orchestrator.apply("2", POLICY, actor=ACTOR, ticket="CHG-1", comment="January")
        await cloud.orchestrator.apply("2", POLICY, actor=ACTOR, ticket="CHG-1")
        with pytest.raises(RefusedError, match="started with the ticket 'CHG-1'"):
            await cloud.orchestrator.apply("2", POLICY, actor=ACTOR, ticket="CHG-2")
        await cloud.wait_until(lambda: cloud.get_status().completed_host_count >= 2, interval_s=1)
        left_count = len(cloud.hosts) - cloud.get_status().completed_host_count
        await cloud.orchestrator.roll_back(POLICY, actor="bob", comment="slow reads")
        assert (await cloud.wait_for_state("rolled_back")).ticket == "CHG-1"
        cloud.world.order_checker.allow_repetition()
        await cloud.orchestrator.apply("2", POLICY, actor=ACTOR, ticket="CHG-2")
        await cloud.wait_for_state("ready_to_finalize")

        upgrades = build_reports(cloud.world.journal)
        reports = select_reports(upgrades, ReportSelector(selects_all=True))
        assert [(r.actor, r.ticket, r.comment, r.is_latest) for r in reports] == [
            (ACTOR, "CHG-1", "January", False),
            ("bob", "CHG-1", "slow reads", False),
            (ACTOR, "CHG-2", "", True),
        ]
        assert [len(get_node_kinds(report)) for report in reports] == [left_count, 0, 0]
        assert select_reports(upgrades, ReportSelector(ticket="CHG-1")) == reports[:2]
        assert select_reports(upgrades, ReportSelector()) == reports[2:]
        assert select_reports(upgrades, ReportSelector("3", "CHG-1")) == []
