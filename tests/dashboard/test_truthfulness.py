"""The dialogs do what they say, and the figures agree with the journal."""

import asyncio
import re
import time

import msgspec
import pytest
from playwright.async_api import expect

from hitless.orchestrator.model.policy import Policy
from hitless.server.api.messages import ApplyRequest, PolicyChange
from tests.dashboard.servers import TOKENS
from tests.support.browser import confirm_after, open_page, sign_in, wait_for_refreshes
from tests.support.waiting import wait_until


async def wait_for_state(client, state):
    async def has_state():
        return (await client.get_status()).state == state

    await wait_until(has_state, 90)


async def test_rollback_dialog_follows_the_upgrade_and_keeps_the_window(start_servers):
    servers = await start_servers(1, is_soaking=True)
    client = servers.client
    async with open_page(servers.urls[0]) as page:
        await sign_in(page, TOKENS["operator"])
        await page.click("#rollback")
        await expect(page.locator("dialog")).to_contain_text("it has reached 1 node.")
        change = PolicyChange(soak_s=0, max_hosts_in_maintenance=2, window_s=1800)
        window_end = (await client.change_policy(change)).window_end
        await wait_for_state(client, "ready_to_finalize")
        await expect(page.locator("dialog")).to_contain_text("it has reached 2 nodes.")
        await expect(page.locator("[name=limit]")).to_have_value("2")
        await page.click("#confirm")
        await wait_for_state(client, "rolled_back")
    status = await client.get_status()
    assert status.window_end == pytest.approx(window_end, abs=60)
    assert status.policy.max_hosts_in_maintenance == 2


async def test_dialogs_refuse_a_dropped_comment_and_another_window(start_servers):
    servers = await start_servers(1, is_soaking=True)
    async with open_page(servers.urls[0]) as page:
        error = page.locator("#confirmation-error")
        await sign_in(page, TOKENS["operator"])
        await page.click("#pause")
        await page.fill("[name=comment]", "disk alarm")
        await confirm_after(page, lambda: servers.client.pause("first"))
        await expect(error).to_contain_text("you have paused it already: first")
        await page.click("#cancel")

        await page.click("#resume")
        change = PolicyChange(window_s=6 * 3600)
        await confirm_after(page, lambda: servers.client.change_policy(change))
        await expect(error).to_contain_text("its window or blockers have changed")


async def test_open_dialog_follows_the_window_and_is_disabled_once_it_is_outdated(start_servers):
    servers = await start_servers(1, is_soaking=True)
    await servers.client.pause("")
    async with open_page(servers.urls[0], timezone_id="UTC") as page:
        await sign_in(page, TOKENS["operator"])
        await page.click("#resume")
        await expect(page.locator("#confirm")).to_be_enabled()
        status = await servers.client.change_policy(PolicyChange(window_s=6 * 3600))
        window_end = time.strftime("%Y-%m-%d %H:%M", time.gmtime(status.window_end))
        await expect(page.locator("dialog")).to_contain_text(window_end)
        await expect(page.locator("#confirm")).to_be_disabled()
        await page.click("#cancel")
        await page.click("#resume")
        await page.click("#confirm")
        await expect(page.locator("#state")).to_have_text("running")
        await expect(page.locator("#commands")).to_be_focused()


async def test_finished_upgrade_shows_its_time_and_no_later_outage(start_servers, api, hold_path):
    servers = await start_servers(1)
    async with open_page(servers.urls[0]) as page:
        probes = page.locator("#api-summary")
        await sign_in(page, TOKENS["viewer"])
        hold_path.touch()
        await servers.client.apply(ApplyRequest("2", Policy(soak_s=0, finalize=True)))
        await expect(page.locator("#maintenance")).to_contain_text("node-0")
        await asyncio.sleep(3)
        hold_path.unlink()
        await wait_for_state(servers.client, "finalized")
        slowest = page.locator("#timing-nodes tr").nth(1)
        await expect(slowest).to_contain_text(re.compile(r"node-0(\d\.\d|\d\d) s"))
        await expect(page.locator("#timing-phases")).to_contain_text("switch")

        await asyncio.sleep(1)
        api.status_code = 500
        await page.select_option("#range", "600")
        await page.reload()
        await expect(probes).to_contain_text("an outage of about")
        await page.select_option("#range", "")
        await expect(probes).to_contain_text(re.compile(r"^0 of \d+ probes failed"))


async def test_expected_finish_follows_the_measured_hosts(start_servers, hold_path):
    servers = await start_servers(1)
    client = servers.client

    async def has_maintenance():
        return (await client.get_status()).in_maintenance

    async def get_expected_finish():
        status = await client.get_status()
        return status.completed_host_count and status.expected_finish

    hold_path.touch()
    await client.apply(ApplyRequest("2", Policy(soak_s=0)))
    await wait_until(has_maintenance, 60)
    await asyncio.sleep(5)
    await client.pause("")
    hold_path.unlink()

    async def has_completed_host():
        return (await client.get_status()).completed_host_count

    await wait_until(has_completed_host, 60)
    hold_path.touch()
    resumed = await client.resume(PolicyChange())
    assert await wait_until(get_expected_finish, 60) - resumed.time > 4
    hold_path.unlink()


async def test_dialog_says_that_its_command_was_sent(start_servers):
    servers = await start_servers(1, is_soaking=True)
    async with open_page(servers.urls[0]) as page:
        await page.route("**/rollback", lambda _route: None)  # It is never answered.
        await sign_in(page, TOKENS["operator"])
        await page.click("#rollback")
        await page.click("#confirm")
        await expect(page.locator("dialog")).to_contain_text("The command was sent")


async def test_deferred_host_still_counts_as_done(start_servers, fleet):
    servers = await start_servers(1, is_soaking=True)
    await servers.client.pause("")
    fleet.agents["node-0"].power_off()
    await servers.client.request("POST", "/v1/hosts/node-0/defer", dict)
    async with open_page(servers.urls[0]) as page:
        await sign_in(page, TOKENS["operator"])
        await expect(page.locator("#attention")).to_contain_text("Deferred: 1 node")
        await expect(page.locator("#summary")).to_contain_text("Hosts done1 of 2")
        await page.click("#rollback")
        await expect(page.locator("dialog")).to_contain_text("it has reached 1 node.")


async def test_node_that_is_lost_in_maintenance_is_listed(start_servers, fleet, hold_path):
    servers = await start_servers(1)
    hold_path.touch()
    await servers.client.apply(ApplyRequest("2", Policy(soak_s=0)))
    async with open_page(servers.urls[0]) as page:
        await sign_in(page, TOKENS["viewer"])
        await expect(page.locator("#maintenance")).to_contain_text("node-0")
        fleet.agents["node-0"].power_off()
        hold_path.unlink()
        await wait_for_state(servers.client, "paused")
        await expect(page.locator("#attention")).to_contain_text("Unreachable: 1 nodenode-0")


async def test_each_period_of_the_charts_has_its_own_upgrades(start_servers, api, hold_path):
    servers = await start_servers(1, is_soaking=True)
    client = servers.client
    async with open_page(servers.urls[0]) as page:
        handoffs, probes = page.locator("#handoff-summary"), page.locator("#api-summary")
        await sign_in(page, TOKENS["operator"])
        api.status_code = 500
        await expect(probes.locator(".error")).to_be_visible()
        api.status_code = 200
        await asyncio.sleep(2)
        await page.click("#rollback")
        await page.click("#confirm")
        await wait_for_state(client, "rolled_back")
        await expect(handoffs).to_contain_text("2 handoffs")

        hold_path.touch()
        await client.apply(ApplyRequest("2", Policy(soak_s=0)))
        await wait_for_refreshes(page, 2)
        await expect(handoffs).to_contain_text("No handoff pause")
        await expect(probes.locator(".error")).to_have_count(0)
        await page.select_option("#range", "3600")
        await expect(handoffs).to_contain_text("2 handoffs")
        await expect(probes.locator(".error")).to_be_visible()
        hold_path.unlink()


async def test_expected_finish_moves_on_while_work_remains(start_servers, hold_path):
    servers = await start_servers(1, is_soaking=True)
    client = servers.client

    async def get_expected_finish():
        return (await client.get_status()).expected_finish

    async with open_page(servers.urls[0]) as page:
        await sign_in(page, TOKENS["operator"])
        hold_path.touch()
        await page.click("#rollback")
        await page.click("#confirm")
        await wait_for_state(client, "rolling_back")
        first_estimate = await wait_until(get_expected_finish, 60)
        await wait_until(lambda: time.time() > first_estimate + 1, 60)
        await wait_for_refreshes(page, 2)
        # One read, since a retry would wait for the next estimate.
        assert "Expected finishin " in await page.locator("#summary").text_content()
        hold_path.unlink()


async def test_pause_during_the_last_contract_step_holds(start_servers, fleet, tmp_path):
    started_path, gate_path = tmp_path / "started", tmp_path / "gate"
    script = f"echo >>{started_path}; until [ -e {gate_path} ]; do sleep 0.05; done"
    step = {"name": "drop", "phase": "contract", "role": "host", "command": ["sh", "-c", script]}
    components = msgspec.to_builtins(fleet.bundles["2"].manifest.components)
    fleet.add_bundle(
        "2", upgrades_from=["1"], components=components, schema_steps=[step], commands=[]
    )
    servers = await start_servers(1)
    await servers.client.apply(ApplyRequest("2", Policy(soak_s=0, finalize=True)))
    await wait_until(started_path.exists, 60)
    async with open_page(servers.urls[0]) as page:
        await sign_in(page, TOKENS["operator"])
        await page.click("#pause")
        await page.click("#confirm")
        await wait_for_state(servers.client, "paused")
        gate_path.touch()
        await wait_for_refreshes(page, 3)
        assert (await servers.client.get_status()).state == "paused"
        await page.click("#resume")
        await page.click("#confirm")
        await wait_for_state(servers.client, "finalized")
    assert started_path.read_text() == "\n"


async def test_rollback_dialog_chooses_no_window_when_the_present_one_ends(start_servers):
    servers = await start_servers(1, is_soaking=True)
    async with open_page(servers.urls[0]) as page:
        await sign_in(page, TOKENS["operator"])
        await page.click("#rollback")
        await servers.client.change_policy(PolicyChange(window_s=0))
        await expect(page.locator("dialog")).not_to_contain_text("Keep its end")
        await expect(page.locator("[name=window]:invalid")).to_have_value("")
        await page.select_option("[name=window]", "7200")
        await page.click("#confirm")
        await wait_for_state(servers.client, "rolled_back")
    assert (await servers.client.get_status()).window_end > time.time() + 3600
