"""The page with the OpenStack driver, on the mock of Nova."""

import json
import re

from playwright.async_api import expect

from tests.dashboard.servers import TOKENS, run_servers
from tests.drivers.nova_mock import NovaMock
from tests.drivers.static_fleet import NAMES
from tests.support.browser import open_page, sign_in


async def test_page_follows_nova(fleet, database_config, tmp_path):
    nova = NovaMock(NAMES)
    nova.add_server("node-0")
    nodes = [
        {"name": name, "role": "compute", "agent_address": agent.config.listen}
        for name, agent in fleet.agents.items()
    ]
    nodes.append({"name": "gateway", "role": "network", "agent_address": "127.0.0.1:1"})
    path = tmp_path / "clouds.yaml"
    table = {"kind": "openstack", "clouds_file": str(path), "cloud": "mock", "nodes": nodes}
    with nova.serve() as cloud:
        path.write_text(json.dumps({"clouds": {"mock": cloud}}))
        table["initial_release"] = "1"
        async with (
            run_servers(tmp_path, database_config, table, fleet=fleet) as servers,
            open_page(f"{servers.urls[0]}/#node=node-0") as page,
        ):
            await sign_in(page, TOKENS["viewer"])
            await expect(page.locator("#summary")).to_contain_text("Nodes32 hosts, 1 guest")
            await expect(page.locator("#node-facts")).to_contain_text("1 guest512 MiB of")
            await expect(page.locator("#node-facts")).to_contain_text("nova-compute 1")
            await expect(page.locator("#api-summary")).to_contain_text(re.compile(r"of \d+ probe"))

            nova.services["node-0"]["status"] = "disabled"
            nova.services["node-1"]["state"] = "down"
            await expect(page.locator("#attention")).to_contain_text("node-1 (nova-compute)")
            await expect(page.locator("#attention")).to_contain_text("node-0 (by nova)")

            nova.is_cell_down = True
            await expect(page.locator("#fleet-age")).to_have_class("error")
            await expect(page.locator("#fleet .cell")).to_have_count(3)
