"""The page at 4,000 hosts, with a real server and a driver that has them in memory."""

import os
from pathlib import Path

from playwright.async_api import expect

from tests.dashboard import drivers
from tests.dashboard.servers import TOKENS, run_servers
from tests.support.browser import open_page, sign_in, wait_for_refreshes
from tests.support.known_issues import expect_known_issue, mark_known_issue

READ_DURATIONS_MS = """() => performance.getEntriesByType("resource")
    .filter((entry) => entry.name.endsWith("/v1/dashboard")).map((entry) => entry.duration)"""


async def read_cpu_time_s(servers, session):
    """Of both servers and the page's main thread. Unlike a latency, it ignores other processes."""
    tick_count = 0
    for process in servers.processes.values():
        fields = Path(f"/proc/{process.pid}/stat").read_text().rpartition(")")[2].split()
        tick_count += int(fields[11]) + int(fields[12])
    metrics = (await session.send("Performance.getMetrics"))["metrics"]
    [page_s] = (item["value"] for item in metrics if item["name"] == "TaskDuration")
    return tick_count / os.sysconf("SC_CLK_TCK") + page_s


@mark_known_issue("limits-on-busy-cpus", strict=False)
async def test_refresh_takes_under_1_s_at_4000_hosts(database_config, tmp_path):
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
        session = await page.context.new_cdp_session(page)
        await session.send("Performance.enable", {"timeDomain": "threadTicks"})

        start_s = await read_cpu_time_s(servers, session)
        await page.evaluate("performance.clearResourceTimings()")
        await page.click("[data-name=host-3999]")
        await expect(page.locator("#node-facts")).to_contain_text("hypervisor 7, unreachable")
        await wait_for_refreshes(page, 5)
        durations_ms = await page.evaluate(READ_DURATIONS_MS)
        refresh_s = (await read_cpu_time_s(servers, session) - start_s) / len(durations_ms)
        print(f"{refresh_s:.2f} s of CPU a refresh; answers in {list(map(round, durations_ms))} ms")
        assert refresh_s < 1
    with expect_known_issue():
        assert max(durations_ms) < 1000
