"""`hitless host rebalance` on a running cloud, under load and the promise checker."""

import pytest

from hitless_lab.launcher import lifecycle
from hitless_lab.scenario import load_scenario
from tests.support.lab import write_scenario
from tests.support.observed_lab import observe_lab


@pytest.mark.lab
async def test_fills_a_drained_host(tmp_path):
    path = write_scenario(tmp_path, "smoke", churn={"creates_per_minute": 0})
    async with (
        lifecycle.open_lab(
            load_scenario(path), lifecycle.LaunchOptions(tmp_path / "lab")
        ) as description,
        observe_lab(description) as lab,
    ):
        await lab.run_command("host", "drain", "host-1")
        await lab.run_command("host", "uncordon", "host-1")

        await lab.run_command("host", "rebalance", "--yes")

        assert [host.guest_count for host in await lab.client.list_hosts()] == [4, 4, 4]
        assert "No migration" in await lab.run_command("host", "rebalance")
        await lab.upgrade_cloud(2)
        await lab.run_command("finalize", "--yes")
        await lab.finish()
