"""A control node that is cut off gives up its clients, unless no other node can serve them."""

import ssl

import httpx
import pytest

from hitless_cloud.deployment.ports import PROXY_HEALTH_PORT
from hitless_lab.launcher.control import ControlRequest, LinkCut, send_request
from hitless_lab.launcher.lifecycle import LaunchOptions, open_lab
from hitless_lab.scenario import load_scenario
from tests.support.lab import write_scenario
from tests.support.waiting import wait_until

pytestmark = pytest.mark.lab


async def test_node_leaves_the_load_balancer_only_while_another_serves(tmp_path):
    # `open_lab` injects no fault, but only a declared skew makes the nodes' clocks adjustable.
    skew = {
        "id": "skew",
        "when": {"event": "upgrade_started"},
        "action": "skew_clock",
        "target": {"host": 0},
        "duration_s": 1,
        "offset_s": 1,
    }
    path = write_scenario(tmp_path, "smoke", fleet={"control_node_count": 3}, faults=[skew])
    async with (
        open_lab(load_scenario(path), LaunchOptions(tmp_path / "lab")) as lab,
        httpx.AsyncClient(
            verify=ssl.create_default_context(cafile=lab.authority), trust_env=False, timeout=15
        ) as client,
    ):
        address = lab.get_node("control-2").addresses["public"]

        async def wait_for_health(status_code):
            async def has_status():
                response = await client.get(f"http://{address}:{PROXY_HEALTH_PORT}/")
                return response.status_code == status_code

            await wait_until(has_status, 60)

        cut = ControlRequest("cut_link", ("control-2",), cut=LinkCut("isolation"))
        await wait_for_health(200)
        # Two days ago no certificate was valid, so the node can verify no peer.
        for offset_s, status_code in [(-2 * 86_400, 404), (0, 200)]:
            step = ControlRequest("set_clock_offset", ("control-2",), offset_s)
            await send_request(lab.directory, step)
            await wait_for_health(status_code)
        await send_request(lab.directory, cut)
        await wait_for_health(404)
        response = await client.get(f"https://{address}/health/database")
        assert (response.status_code, response.headers["Connection"]) == (503, "close")
        await send_request(lab.directory, ControlRequest("power_off", ("control-0", "control-1")))
        await wait_for_health(200)
        response = await client.get(f"https://{address}/health/database")
        assert (response.status_code, response.headers.get("Connection")) == (503, None)
