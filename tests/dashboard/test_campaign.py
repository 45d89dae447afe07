"""A scheduled upgrade from the page: its plan, its limits, its report, and an on-call user."""

import datetime
import json
from pathlib import Path

import pytest
from playwright.async_api import expect

from hitless.orchestrator.model.policy import Budget, Policy
from hitless.server.api.messages import ApplyRequest
from tests.dashboard.servers import TOKENS
from tests.support.browser import open_page, sign_in

DATE = datetime.date.today() + datetime.timedelta(days=20)  # The certificates last a year.
WINDOW = f"{DATE}T14:00/{DATE}T22:00 UTC"
BLACKOUT = "2020-01-01T00:00/2999-01-01T00:00 UTC"
TICKET = "CHG-7 <b>"


async def confirm_dialog(page):
    await page.click("#confirm")
    await expect(page.locator("dialog")).to_be_hidden()


async def test_operator_plans_starts_and_steers_an_upgrade_and_reads_its_report(start_servers):
    servers = await start_servers(2)
    async with open_page(await servers.find_follower_url(), timezone_id="UTC") as page:
        await sign_in(page, TOKENS["operator"])
        await page.click("#apply")
        await expect(page.locator("[name=release]")).to_have_value("2")
        await page.fill("[name=ticket]", TICKET)
        await page.fill("[name=soak_s]", "0")
        await page.fill("[name=blackouts]", "node-1")
        await page.click("#confirm")
        await expect(page.locator("#confirmation-error")).to_contain_text("expected NAME=PERIOD")
        await page.fill("[name=blackouts]", f"node-1={BLACKOUT}")
        await page.fill("[name=schedule]", "Mon-Fri 22:00-06:00 Mars/Olympus")
        await page.click("#confirm")
        await expect(page.locator("#confirmation-error")).to_contain_text("Mars/Olympus")
        await page.fill("[name=schedule]", "")
        await page.click("#confirm")
        await expect(page.locator("#plan-preview")).to_contain_text("Changes2 nodes")

        # An edit needs a new plan.
        await page.fill("[name=schedule]", WINDOW)
        await expect(page.locator("#confirm")).to_have_text("Plan")
        await page.click("#confirm")
        await expect(page.locator("#confirm")).to_have_text("Start")
        assert (await servers.client.get_status()).state == "idle"
        await confirm_dialog(page)
        await expect(page.locator("#state")).to_have_text("waiting for window")
        await expect(page.locator("#blockers")).to_contain_text(f"by itself at {DATE} 14:00:00")
        await expect(page.locator("#summary")).to_contain_text(f"Ticket{TICKET}")
        await expect(page.locator("#policy")).to_contain_text(f"node-1={BLACKOUT}")

        await page.click("#resume")
        await page.select_option("[name=window]", "7200")
        await confirm_dialog(page)
        await expect(page.locator("#attention")).to_contain_text("Waiting, blackout: 1 node")
        await expect(page.locator("#summary")).to_contain_text("Hosts done1 of 2")
        await page.click("#attempts button")
        await expect(page.locator("#outstanding")).to_contain_text("(1): node-1")
        await expect(page.locator("#outstanding")).not_to_contain_text("node-0")

        await page.click("#limits")
        await page.fill("[name=blackouts]", "")
        await confirm_dialog(page)
        await expect(page.locator("#state")).to_have_text("ready to finalize")
        assert (await servers.client.get_status()).policy.schedule == (WINDOW,)

        await page.click("#rollback")
        await page.fill("[name=comment]", "slow reads")
        await confirm_dialog(page)
        await expect(page.locator("#state")).to_have_text("rolled back")
        await expect(page.locator("#attempts")).to_contain_text(f"1 → 2operator{TICKET}superseded")
        await page.locator("#attempts button").first.click()
        await expect(page.locator("#report")).to_contain_text(f"Ticket{TICKET}slow reads")
        await expect(page.locator("#outstanding")).to_have_text("Nothing.")
        async with page.expect_download() as download:
            await page.click("#report-download")
        report = json.loads(Path(await (await download.value).path()).read_text())
        assert (report["direction"], report["ticket"]) == ("rollback", TICKET)


async def test_rollback_between_windows_waits_for_the_next_one(start_servers):
    servers = await start_servers(1)
    await servers.client.apply(ApplyRequest("2", Policy(schedule=(WINDOW,))))
    async with open_page(servers.urls[0]) as page:
        await sign_in(page, TOKENS["operator"])
        await expect(page.locator("#state")).to_have_text("waiting for window")
        await page.click("#rollback")
        await expect(page.locator("dialog")).to_contain_text("Wait for the next one")
        await confirm_dialog(page)
        await expect(page.locator("#headline")).to_contain_text("rollback")
        await expect(page.locator("#state")).to_have_text("waiting for window")
    assert (await servers.client.get_status()).policy.schedule == (WINDOW,)


async def test_oncall_user_pauses_resumes_and_reads_a_log(start_servers, fleet, tmp_path):
    agent = fleet.agents["node-0"]
    agent.kill_agent()
    with open(tmp_path / "agent.log", "ab", buffering=0) as agent.log_file:
        agent.log_file.write(b"<b>disk</b> \x1b[31mis full\nsecond line\n")
        await agent.start()
    servers = await start_servers(2, is_soaking=True)
    window_end = (await servers.client.get_status()).window_end
    async with open_page(f"{await servers.find_follower_url()}/#node=node-0") as page:
        await sign_in(page, TOKENS["oncall"])
        await expect(page.locator("#commands button:visible")).to_have_text(["Pause…"])
        await page.click("#pause")
        await confirm_dialog(page)
        await page.click("#resume")
        await expect(page.locator("dialog")).to_contain_text("The window keeps its end")
        await confirm_dialog(page)
        await expect(page.locator("#state")).to_have_text("running")
        await page.click("#node-log-form button")
        await expect(page.locator("#node-log")).to_contain_text(r"<b>disk</b> \u001b[31mis full")

        await page.click("#sign-out")
        await sign_in(page, TOKENS["viewer"])
        await expect(page.locator("#node-log")).to_be_empty()
        await expect(page.locator("#node-log-form")).to_be_hidden()
    assert (await servers.client.get_status()).window_end == pytest.approx(window_end, abs=60)


async def select_hosts(page, selector):
    await page.fill("#selector", selector)
    await page.press("#selector", "Enter")


async def test_operator_labels_selects_and_rolls_back_hosts(start_servers, fleet):
    servers = await start_servers(2)
    async with open_page(f"{await servers.find_follower_url()}/#node=node-1") as page:
        await sign_in(page, TOKENS["operator"])
        await select_hosts(page, "name=node-7")
        await expect(page.locator("#selector-note .error")).to_contain_text("node-7")
        await expect(page.locator("#labels")).to_be_hidden()
        await select_hosts(page, "name=node-1")
        await expect(page.locator(".cell.unselected")).to_have_attribute("data-name", "node-0")
        await page.click("#labels")
        await page.fill("[name=labels]", "tier=gold")
        await confirm_dialog(page)
        await expect(page.locator("#node-facts")).to_contain_text("tier=gold")

        await page.click("#apply")
        await expect(page.locator("[name=release]")).to_have_value("2")
        await page.fill("[name=soak_s]", "0")
        await page.fill("[name=hosts]", "tier=gold")
        await page.fill("[name=stages]", "per=name")
        await page.fill("[name=budgets]", "min-available role=host:1")
        await page.click("#confirm")
        await expect(page.locator("#confirm")).to_have_text("Start")
        await expect(page.locator("#plan-preview")).to_contain_text("Left for later1 host")
        await confirm_dialog(page)
        await expect(page.locator("#blockers")).to_contain_text("host_waiting")
        await expect(page.locator("#attention")).to_contain_text("not selected: 1 node")
        await expect(page.locator("#policy")).to_contain_text("min-available role=host:1")
        assert await fleet.list_releases() == ["1", "2"]

        await page.click("#rollback-hosts")
        await expect(page.locator("dialog")).to_contain_text("Roll back 1 host?")
        await confirm_dialog(page)
        await expect(page.locator("#attention")).to_contain_text("rolled back: 1 node")
        await expect(page.locator("#legend")).to_contain_text("2 pending")
        assert await fleet.list_releases() == ["1", "1"]

        await page.click("#upgrade-hosts")
        await confirm_dialog(page)
        await page.click("#limits")
        await page.fill("[name=hosts]", "")
        await confirm_dialog(page)
        await expect(page.locator("#state")).to_have_text("ready to finalize")
    policy = (await servers.client.get_status()).policy
    assert (policy.stages, policy.budgets) == (("per=name",), (Budget("role=host", 1),))
