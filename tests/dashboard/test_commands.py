"""Pause, resume and rollback from the page, and who may not use them."""

import asyncio
from types import SimpleNamespace

import pytest
from playwright.async_api import expect

from hitless.orchestrator.model.errors import RefusedError
from hitless.orchestrator.model.policy import Policy
from hitless.server.api.messages import PolicyChange
from hitless.server.dashboard import commands
from tests.dashboard.servers import TOKENS
from tests.drivers.conftest import start_orchestrator  # noqa: F401
from tests.support.browser import confirm_after, open_page, sign_in

COMMANDS = ("pause", "resume", "rollback")


async def test_operator_pauses_resumes_and_rolls_back_through_a_follower(
    start_servers, fleet, hold_path
):
    servers = await start_servers(2, is_soaking=True)
    client = servers.client
    async with open_page(await servers.find_follower_url()) as page:
        await sign_in(page, TOKENS["operator"])
        await expect(page.locator("#fleet .cell")).to_have_count(2)
        await page.click("#rollback")
        await expect(page.locator("dialog")).to_contain_text("it has reached 1 node.")
        await page.keyboard.press("Enter")  # The focus is on Cancel.
        await expect(page.locator("dialog")).to_be_hidden()

        await page.click("#pause")
        await page.fill("[name=comment]", "<b>disk alarm</b>")
        assert (await client.get_status()).state == "running"
        await page.click("#confirm")
        await expect(page.locator("#blockers")).to_contain_text("operator: <b>disk alarm</b>")

        # A confirmation does not cover a later pause.
        async def replace_pause():
            await client.resume(PolicyChange(window_s=2 * 86400))
            await client.pause("another cause")

        await page.click("#resume")
        await confirm_after(page, replace_pause)
        await expect(page.locator("#confirmation-error")).to_contain_text("blockers have changed")
        window_end = (await client.get_status()).window_end
        await page.click("#cancel")
        await expect(page.locator("#blockers")).to_contain_text("another cause")
        await page.click("#resume")
        await page.click("#confirm")
        await expect(page.locator("#state")).to_have_text("running")
        assert (await client.get_status()).window_end == pytest.approx(window_end, abs=60)

        hold_path.touch()
        await page.click("#rollback")
        await page.click("#confirm")
        await expect(page.locator("#state")).to_have_text("rolling back")
        await expect(page.locator("#summary")).to_contain_text("Rollbackin progress")
        await expect(page.locator("#summary")).to_contain_text("Hosts done0 of 1")
        await expect(page.locator("#legend")).to_contain_text("1 in maintenance 1 needs no change")
        await expect(page.locator("#rollback")).to_be_hidden()
        hold_path.unlink()
        await expect(page.locator("#state")).to_have_text("rolled back")
    assert await fleet.list_releases() == ["1", "1"]


async def test_viewers_other_origins_and_outdated_confirmations_change_nothing(start_servers, api):
    servers = await start_servers(1, is_soaking=True)
    url, status = servers.urls[0], await servers.client.get_status()
    body = {"operation_id": status.operation_id}
    async with (
        servers.create_http_client("viewer") as viewer,
        servers.create_http_client("operator") as operator,
    ):
        for name in COMMANDS:
            command_url = f"{url}/v1/dashboard/{name}"
            fields = {"pause_digest": ""} if name == "resume" else {}
            assert (await viewer.post(command_url, json=body | fields)).status_code == 403
            response = await operator.post(command_url, json={"operation_id": 99} | fields)
            assert response.status_code == 409
            for origin in ("null", api.url.rstrip("/"), f"{url}0"):
                headers = {"Origin": origin}
                response = await operator.post(command_url, json=body | fields, headers=headers)
                assert response.status_code == 403
                assert "access-control-allow-origin" not in response.headers
        for path in ("/", "/static/index.html"):
            headers = (await viewer.get(url + path)).headers
            assert "frame-ancestors 'none'" in headers["content-security-policy"]

    async with open_page(url) as page:
        await sign_in(page, TOKENS["viewer"])
        await expect(page.locator("#state")).to_have_text("running")
        await expect(page.locator("#commands button:visible")).to_have_count(0)
        await page.goto(api.url)
        result = await page.evaluate(
            """([url, token]) => fetch(url, {
                method: "POST", headers: { Authorization: `Bearer ${token}` },
            }).then(() => "sent", () => "blocked")""",
            [f"{url}/v1/pause", TOKENS["operator"]],
        )
        assert result == "blocked"
    assert (await servers.client.get_status()).state == "running"


async def test_a_resume_keeps_the_default_window_without_choosing_it(
    fleet,
    start_orchestrator,  # noqa: F811
):
    orchestrator = await start_orchestrator(await fleet.create_driver(1))
    await orchestrator.apply("2", Policy(), actor="first")
    await orchestrator.pause(actor="first")
    operation, term = orchestrator.state.operation, SimpleNamespace(orchestrator=orchestrator)
    expected = operation.policy, operation.window_end, False
    body = commands.ConfirmedResume(
        operation.operation_id, commands.compute_pause_digest(operation)
    )
    await commands.resume_confirmed_operation(SimpleNamespace(term=term, actor="second", body=body))
    assert operation.resume_sequence
    assert (operation.policy, operation.window_end, operation.has_explicit_window) == expected


async def test_commands_that_wait_for_a_rollback_do_not_apply_to_it(
    fleet,
    start_orchestrator,  # noqa: F811
):
    orchestrator = await start_orchestrator(await fleet.create_driver(1))
    await orchestrator.apply("2", Policy(), actor="first")
    await orchestrator.pause(actor="first")
    operation, term = orchestrator.state.operation, SimpleNamespace(orchestrator=orchestrator)
    pause = commands.ConfirmedPause(operation.operation_id)
    resume = commands.ConfirmedResume(pause.operation_id, commands.compute_pause_digest(operation))
    results = await asyncio.gather(
        orchestrator.roll_back(Policy(soak_s=0), actor="first"),
        commands.pause_confirmed_operation(SimpleNamespace(term=term, actor="second", body=pause)),
        commands.resume_confirmed_operation(SimpleNamespace(term=term, actor="third", body=resume)),
        return_exceptions=True,
    )
    assert [type(result) for result in results] == [type(None), RefusedError, RefusedError]
