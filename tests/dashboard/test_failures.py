"""The page while the API, the leader, its own server or the cloud fails."""

import re
import signal

from playwright.async_api import expect

from hitless.server.api.messages import PolicyChange, RollbackRequest
from tests.dashboard import drivers
from tests.dashboard.servers import TOKENS, run_servers
from tests.support.browser import open_page, sign_in, wait_for_refreshes
from tests.support.waiting import wait_until


async def read_error_count(page):
    return int(re.match(r"\d+", await page.text_content("#api-summary"))[0])


async def test_evidence_survives_the_leader_and_a_rollback(start_servers, api):
    servers = await start_servers(2, is_soaking=True)
    leader_url, follower_url = await servers.find_leader_url(), await servers.find_follower_url()
    async with open_page(leader_url) as page:
        await sign_in(page, TOKENS["operator"])
        await expect(page.locator("#handoff-summary")).to_contain_text("1 handoff;")
        await expect(page.locator("#api-summary")).to_contain_text("failed")
        api.status_code = 503
        await expect(page.locator("#attention")).to_contain_text("API fails")
        await expect(page.locator("#api-chart .failure").nth(2)).to_be_attached()
        api.status_code = 200
        await expect(page.locator("#attention")).to_be_hidden()
        error_count = await read_error_count(page)

        servers.processes[leader_url].kill()  # It is the page's own server, and stays down.
        successor = f"server-{servers.urls.index(follower_url)}"
        await expect(page.locator("#session")).to_contain_text(f"from {successor}")
        await expect(page.locator("#session")).to_contain_text(f"The leader is {successor}")
        await expect(page.locator("#stale")).to_be_hidden()
        await expect(page.locator("#api-summary")).to_contain_text("No data for")
        await expect(page.locator("#api-chart .gap").first).to_be_attached()
        assert await read_error_count(page) >= error_count >= 3

        await page.click("#rollback")
        await page.click("#confirm")
        await expect(page.locator("#state")).to_have_text("rolled back")
        await expect(page.locator("#handoff-summary")).to_contain_text("2 handoffs;")
        await expect(page.locator("#handoff-chart")).to_contain_text("rollback")
        assert await read_error_count(page) >= error_count


async def test_analysis_is_still_shown_after_a_rollback(start_servers):
    servers = await start_servers(1, is_soaking=True)
    async with open_page(servers.urls[0]) as page:
        await sign_in(page, TOKENS["viewer"])
        await expect(page.locator("#analysis")).to_contain_text("node-0")
        await servers.client.change_policy(PolicyChange(soak_s=1))
        await expect(page.locator("#state")).to_have_text("ready to finalize")
        await servers.client.roll_back(RollbackRequest())
        await expect(page.locator("#state")).to_have_text("rolled back")
        await expect(page.locator("#analysis-note")).to_contain_text("as recorded for")
        await expect(page.locator("#analysis")).to_contain_text("node-0")


async def test_errors_before_the_first_answer_of_the_api_are_no_outage(start_servers, api):
    api.status_code = 503
    servers = await start_servers(1)
    async with open_page(servers.urls[0]) as page:
        await sign_in(page, TOKENS["viewer"])
        await expect(page.locator("#attention")).to_contain_text("API fails")
        await expect(page.locator("#api-summary")).to_contain_text("not answered a probe yet")
        api.status_code = 200
        await expect(page.locator("#api-summary")).to_contain_text(re.compile(r"^0 of \d+ probe"))


async def test_hung_leader_causes_a_warning_within_3_s_and_a_failover(start_servers):
    servers = await start_servers(2, is_soaking=True)
    await servers.client.pause("")
    leader_url, follower_url = await servers.find_leader_url(), await servers.find_follower_url()
    async with open_page(leader_url) as page:
        await page.clock.install()
        await page.reload()
        await sign_in(page, TOKENS["operator"])
        await expect(page.locator("#state")).to_have_text("paused")
        for process in servers.processes.values():
            process.send_signal(signal.SIGSTOP)
        await page.clock.run_for(3000)  # The page's clock, so the machine's load has no effect.
        assert await page.is_visible("#stale")
        assert re.search(r"is \d+(\.\d)? s old, from 20", await page.text_content("#stale"))
        assert await page.text_content("#state") == "was paused"
        assert await page.title() == "hitless: not updating"
        assert await page.is_disabled("#resume")
        links = await page.locator("#servers a").evaluate_all("links => links.map(a => a.origin)")
        assert links == servers.urls

        servers.processes[follower_url].send_signal(signal.SIGCONT)
        await expect(page.locator("#stale")).to_be_hidden()
        follower = f"server-{servers.urls.index(follower_url)}"
        await expect(page.locator("#session")).to_contain_text(f"The leader is {follower}")
        await expect(page.locator("#state")).to_have_text("paused")


async def test_cloud_that_hangs_or_fails_is_named_and_does_not_stop_the_page(
    database_config, tmp_path
):
    (faults := tmp_path / "faults").write_text("control-0 network-0")
    table = {"kind": "fleet", "host_count": 3, "faults": str(faults)}
    async with (
        run_servers(tmp_path, database_config, table, command=drivers.COMMAND) as servers,
        open_page(servers.urls[0]) as page,
    ):
        await sign_in(page, TOKENS["viewer"])
        await expect(page.locator("#attention")).to_have_text(
            "Unreachable: 2 nodescontrol-0 (agent)network-0 (agent)"
        )
        faults.write_text("hang")
        await expect(page.locator("#fleet-age")).to_be_visible()
        await wait_for_refreshes(page, 2)
        faults.write_text("fail")
        await expect(page.locator("#fleet-age")).to_contain_text("s old: the registry is down")
        faults.write_text("")
        await expect(page.locator("#fleet-age")).to_be_hidden()
        await expect(page.locator("#attention")).to_be_hidden()


async def test_probes_during_an_outage_of_the_journal_are_stored_afterwards(
    start_servers, api, postgres_server
):
    servers = await start_servers(1)

    async def list_samples():
        snapshot = await servers.read_snapshot(servers.urls[0])
        return snapshot["api_samples"] if snapshot else []

    async def has_stored_errors():
        return sum(sample[2] for sample in await list_samples()) >= 8

    await wait_until(list_samples)
    postgres_server.stop()
    try:
        api.status_code, request_count = 503, api.request_count
        await wait_until(lambda: api.request_count >= request_count + 10)  # Beyond the lease.
    finally:
        api.status_code = 200
        postgres_server.start()
    await wait_until(has_stored_errors)
