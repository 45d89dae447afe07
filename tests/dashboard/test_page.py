"""Sign-in, navigation, layout and wording."""

import datetime
import re
import zoneinfo

import pytest
from playwright.async_api import expect

from tests.dashboard import drivers
from tests.dashboard.servers import TOKENS, run_servers
from tests.support.browser import open_page, sign_in, submit_token, wait_for_refreshes

SELECT_TEXT = "element => getSelection().selectAllChildren(element)"
HAS_OVERFLOW = "document.documentElement.scrollWidth > document.documentElement.clientWidth"
LONG_NAME = "web-" + "x" * 59


@pytest.fixture
async def core_page(database_config, tmp_path):
    table = {"kind": "core", "nodes": ["web-1", LONG_NAME]}
    async with (
        run_servers(tmp_path, database_config, table, command=drivers.COMMAND) as servers,
        open_page(servers.urls[0]) as page,
    ):
        yield page


async def test_wrong_tokens_are_explained_at_the_field_and_sign_out_leaves_nothing(core_page):
    page, error = core_page, core_page.locator("#sign-in #token-error")
    for token, expected in (
        ("“viewer-token”", "cannot contain “ (U+201C)"),
        ("viewer-t\u043eken", "(U+043E)"),
        ("viewer\u202e-token", "cannot contain U+202E"),
        ("wrong", "This token is not known"),
        (" ", "Paste the content"),
    ):
        await submit_token(page, token)
        await expect(error).to_contain_text(expected)
        await expect(page.locator("#token")).to_have_attribute("aria-invalid", "true")
    await page.evaluate("sessionStorage.setItem('token', '“')")  # As an older page stored it.
    await page.reload()
    await sign_in(page, f"\ufeff {TOKENS['viewer']} ")
    await page.reload()
    await expect(page.locator("#session")).to_contain_text("Signed in as viewer (read-only)")
    await expect(page.locator("#fleet .cell")).to_have_count(2)
    await page.click("#sign-out")
    await expect(page.locator("#token")).to_be_focused()
    assert await page.evaluate("sessionStorage.length") == 0
    assert "web-1" not in await page.content()
    await sign_in(page, TOKENS["operator"])
    await expect(page.locator("#fleet .cell")).to_have_count(2)


async def test_driver_without_capabilities_shows_its_nodes_and_what_it_lacks(core_page):
    page = core_page
    await page.set_viewport_size({"width": 375, "height": 700})
    await sign_in(page, TOKENS["operator"])
    await expect(page.locator("#headline")).to_have_text("release 7")
    await expect(page.locator("#legend")).to_have_text("Nodes: 2 idle")
    await expect(page.locator("#api-summary")).to_have_text("The driver has no API to probe.")
    await expect(page.locator("#commands button:visible")).to_have_text(["Upgrade…"])
    await page.fill("#node-name", "XXX")
    await page.press("#node-name", "Enter")
    await expect(page.locator("#node-title")).to_have_text(LONG_NAME)
    await expect(page.locator("#node-facts")).to_contain_text("Releasenot reported")
    await expect(page.locator("#node-note")).to_contain_text("no entry")
    assert not re.search("undefined|NaN|null", await page.text_content("body"))
    assert not await page.evaluate(HAS_OVERFLOW)


async def test_search_answers_an_ambiguous_or_impossible_name(core_page):
    page = core_page
    await sign_in(page, TOKENS["viewer"])
    await expect(page.locator("#fleet .cell")).to_have_count(2)
    for text, expected in (("web", "2 nodesweb-1"), ("a/b", "no node of the cloud")):
        await page.fill("#node-name", text)
        await page.press("#node-name", "Enter")
        await expect(page.locator("#node-facts")).to_contain_text(expected)
        await wait_for_refreshes(page, 2)
        await expect(page.locator("#node-note")).to_contain_text("no entry")


async def test_node_is_opened_by_keyboard_and_refreshes(start_servers, fleet):
    servers = await start_servers(2)
    async with open_page(await servers.find_follower_url()) as page:
        await sign_in(page, TOKENS["viewer"])
        await expect(page.locator("#summary")).to_contain_text("Release1")
        await expect(page.locator("#fleet .cell")).to_have_count(2)
        await page.focus("#node-name")
        for key in ("Shift+Tab", "ArrowRight", "Enter"):
            await page.keyboard.press(key)
        await expect(page.locator("#node-title")).to_have_text("node-1")
        await expect(page.locator("#node-facts")).to_contain_text("Cordoned bynobody")

        for path in ("node-0/uncordon", "node-1/cordon"):
            await servers.client.request("POST", f"/v1/hosts/{path}", dict)
        await expect(page.locator("#node-facts")).to_contain_text("Cordoned byoperator")
        await expect(page.locator("#attention")).to_contain_text("Cordoned: 1 nodenode-1")
        await expect(page.locator("#node-history li")).to_have_count(1)
        await expect(page.locator("#node-history")).to_contain_text("subject=node-1 by operator")
        fleet.agents["node-1"].power_off()
        await expect(page.locator("#node-facts")).to_contain_text("service 1, unreachable")
        await page.keyboard.press("Escape")
        await expect(page.locator("#node")).to_be_hidden()
        await expect(page.locator("[data-name=node-1]")).to_be_focused()


async def test_running_upgrade_is_consistent_readable_and_selectable(start_servers):
    servers = await start_servers(1, is_soaking=True)
    zone = "Asia/Kolkata"
    async with open_page(servers.urls[0], timezone_id=zone) as page:
        await sign_in(page, TOKENS["operator"])
        window_end = (await servers.client.get_status()).window_end
        local_end = datetime.datetime.fromtimestamp(int(window_end), zoneinfo.ZoneInfo(zone))
        await expect(page.locator("#summary")).to_contain_text(
            f"Window endsin 2 d 23 h{local_end:%Y-%m-%d %H:%M:%S} UTC+5:30"
        )
        await expect(page.locator("#legend")).to_have_text("Hosts: 1 completed 1 pending")
        await expect(page.locator("#summary")).to_contain_text("Hosts done1 of 2")
        await expect(page.locator("#steps")).to_contain_text("role:host1/2")
        await expect(page.locator("#analysis tr").nth(1)).to_contain_text(
            re.compile(r"^node-0 \d+%service\..*\d+ of \d+$")
        )

        await servers.client.pause("x" * 300)
        await expect(page.locator("#journal")).to_contain_text("operator_hold")
        for selector in ("#blockers li", "#summary dd", "#journal li"):
            await page.locator(selector).first.evaluate(SELECT_TEXT)
            selected = await page.evaluate("getSelection().toString()")
            await servers.client.request("POST", "/v1/hosts/node-1/cordon", dict)
            await wait_for_refreshes(page, 2)
            assert await page.evaluate("getSelection().toString()") == selected != ""

        await page.click("[data-name=node-0]")
        await expect(page.locator("#node-history")).to_contain_text("handoff_pause_ms=")
        await page.set_viewport_size({"width": 375, "height": 700})
        assert not await page.evaluate(HAS_OVERFLOW)
        await page.click("#resume")
        assert await page.locator("dialog").evaluate("e => e.scrollWidth <= e.clientWidth")
