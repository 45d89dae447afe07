"""The page at 4,000 hosts, with a real server and a driver that has them in memory."""

import pytest
from playwright.async_api import expect

from tests.dashboard import drivers
from tests.dashboard.servers import TOKENS, run_servers
from tests.support.browser import open_page, sign_in, wait_for_refreshes

READ_DURATIONS_MS = """() => performance.getEntriesByType("resource")
    .filter((entry) => entry.name.endsWith("/v1/dashboard")).map((entry) => entry.duration)"""
TIME_NODE_VIEW_MS = """async () => {
    const startedAt = performance.now();
    document.querySelector("[data-name=host-3999]").click();
    while (!document.getElementById("node-facts").textContent.includes("hypervisor 7, unreachable"))
        await new Promise(requestAnimationFrame);
    return performance.now() - startedAt;
}"""


@pytest.mark.lab
async def test_page_answers_within_1_s_at_4000_hosts(database_config, tmp_path):
    (faults := tmp_path / "faults").write_text("")
    table = {"kind": "fleet", "host_count": 4000, "faults": str(faults)}
    async with (
        run_servers(tmp_path, database_config, table, 2, command=drivers.COMMAND) as servers,
        open_page(await servers.find_follower_url()) as page,
    ):
        await sign_in(page, TOKENS["viewer"])
        await expect(page.locator("#legend")).to_have_text("Hosts: 4,000 idle")
        faults.write_text("host-3999")
        await expect(page.locator("#fleet .unreachable")).to_have_count(1)
        await wait_for_refreshes(page, 2)

        open_ms = await page.evaluate(TIME_NODE_VIEW_MS)
        durations_ms = await page.evaluate(READ_DURATIONS_MS)
        print(f"opening a node: {open_ms:.0f} ms; snapshots: {list(map(round, durations_ms))} ms")
        assert max(open_ms, *durations_ms) < 1000
