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
    path = write_scenario(tmp_path, "smoke", fleet={"control_node_count": 3})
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
        await send_request(lab.directory, cut)
        await wait_for_health(404)
        response = await client.get(f"https://{address}/health/database")
        assert (response.status_code, response.headers["Connection"]) == (503, "close")
        await send_request(lab.directory, ControlRequest("power_off", ("control-0", "control-1")))
        await wait_for_health(200)
        response = await client.get(f"https://{address}/health/database")
        assert (response.status_code, response.headers.get("Connection")) == (503, None)
