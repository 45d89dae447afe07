import click
import msgspec
import pytest
from click.testing import CliRunner

from hitless.cli.plan_view import format_plan
from hitless.cli.status_view import format_status
from hitless.cli.upgrade import apply_plan
from hitless.orchestrator.model.policy import Policy
from hitless.orchestrator.model.report import build_reports
from hitless.orchestrator.planning.forecast import ForecastInputs, compute_forecast
from tests.orchestrator.harness import Cloud, on_virtual_loop
from tests.orchestrator.test_failure_budget import create_cloud, fail_reboots
from tests.orchestrator.test_remedies import change_guests


def assert_fits(lines, line_count):
    assert len(lines) <= line_count
    assert max(len(click.unstyle(line)) for line in lines) <= 100


@on_virtual_loop
async def test_plan_and_status_of_400_hosts_fit_a_terminal():
    options = {
        "host_count": 400,
        "upgrade": {"max_hosts_in_maintenance": 12},
        "fleet": {"reboot_required_ranges": [[0, 399]]},
    }
    async with Cloud(**options) as cloud:
        plan = await cloud.orchestrator.create_plan("2", Policy(window_s=3600))
        forecast = compute_forecast(ForecastInputs(plan, cloud.world.ledger.hosts))
        lines = format_plan(msgspec.structs.replace(plan, forecast=forecast), details=False)
        assert_fits(lines, 50)
        assert any("exceeds the window" in line for line in lines)

        await cloud.apply()
        await cloud.wait_until(lambda: len(cloud.get_status().in_maintenance) == 12, interval_s=1)
        for host in cloud.hosts[200:300]:
            cloud.stop_component(host, "compute_agent")
        await cloud.wait_for_state("paused")
        await cloud.orchestrator.pause(actor="alice")
        lines = format_status(cloud.get_status())
        assert_fits(lines, 39)
        assert "member_unreachable" in lines[2]
        assert "hitless resume" in lines[-1]


@on_virtual_loop
async def test_plan_status_and_report_name_the_failure_budget():
    async with create_cloud(host_count=50, limit=8) as cloud:
        plan = await cloud.orchestrator.create_plan("2", Policy())
        forecast = compute_forecast(ForecastInputs(plan, cloud.world.ledger.hosts))
        lines = format_plan(msgspec.structs.replace(plan, forecast=forecast), details=False)
        assert any(line.endswith("--max-deferred-hosts 4") for line in lines)

        lost = fail_reboots(cloud, {10})
        await cloud.apply(max_deferred_hosts="4%")
        status = await cloud.wait_for_state("paused")
        text = click.unstyle("\n".join(format_status(status)))
        assert f"{lost[0]} (1 of a budget of 2)" in text
        assert f"lost in their maintenance: {lost[0]}" in text
        assert status.in_maintenance == ()
        (incident,) = build_reports(cloud.world.journal)[0][0].host_incidents
        assert (incident.name, incident.finished_at) == (lost[0], None)
        assert "did not return" in incident.detail


@pytest.mark.parametrize("text", ["0", "-1", "2.5", "101%", "%", "2 %", "2%\n", "²", "1" * 5000])
def test_invalid_failure_budget_is_refused(text):
    result = CliRunner().invoke(apply_plan, ["--to", "2", "--max-deferred-hosts", text])
    assert result.exit_code == 2 and "a percentage such as 2%" in result.output


@on_virtual_loop
async def test_rollback_plan_says_when_a_reboot_can_be_postponed():
    async with create_cloud(host_count=4) as cloud:
        await cloud.apply()
        await cloud.wait_for_state("ready_to_finalize")
        host = next(name for name in cloud.hosts if cloud.world.ledger.hosts[name].guests)
        change_guests(cloud, host, migratable=False)
        plan = await cloud.orchestrator.create_rollback_plan(Policy(soak_s=0))
        forecast = compute_forecast(ForecastInputs(plan, cloud.world.ledger.hosts))
        lines = format_plan(msgspec.structs.replace(plan, forecast=forecast), details=False)
        assert "postpone-reboot HOST` in that pause" in " ".join(" ".join(lines).split())
