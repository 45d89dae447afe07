import click
import msgspec

from hitless.cli.plan_view import format_plan
from hitless.cli.status_view import format_status
from hitless.orchestrator.model.policy import Policy
from hitless.orchestrator.planning.forecast import compute_forecast
from tests.orchestrator.harness import Cloud, on_virtual_loop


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
        forecast = compute_forecast(plan, cloud.world.ledger.hosts)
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
