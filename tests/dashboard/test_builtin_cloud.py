"""The page on a new lab, through an upgrade that migrates guests."""

import asyncio
import re
import tempfile
from pathlib import Path

import pytest
from playwright.async_api import expect

from hitless.orchestrator.model.policy import Policy
from hitless.server.api.messages import ApplyRequest
from hitless_lab.clients import create_operator_client
from hitless_lab.launcher.lifecycle import LaunchOptions, open_lab
from hitless_lab.scenario import load_scenario
from tests.support.browser import open_page, sign_in
from tests.support.lab import SCENARIO_DIRECTORY, run_lab_command, write_scenario


@pytest.mark.lab
async def test_new_lab_has_no_api_error_and_migrations_show_their_pauses():
    scenario = load_scenario(SCENARIO_DIRECTORY / "tutorial.toml")
    with tempfile.TemporaryDirectory(prefix="hitless-lab-") as directory:
        async with (
            open_lab(scenario, LaunchOptions(Path(directory, "lab"))) as lab,
            create_operator_client(lab) as client,
            open_page(lab.server_urls[0]) as page,
        ):
            await sign_in(page, Path(lab.directory, "viewer.token").read_text())
            await expect(page.locator("#summary")).to_contain_text("Nodes83 hosts, 18 guests")
            await expect(page.locator("#api-summary")).to_contain_text(re.compile(r"^0 of \d+"))
            await client.apply(ApplyRequest("2", Policy(soak_s=0)))
            await expect(page.locator("#state")).to_have_text("ready to finalize", timeout=120_000)
            await expect(page.locator("#legend")).to_have_text("Hosts: 3 completed")
            await expect(page.locator("#migration-summary")).to_contain_text(
                re.compile(r"migrations?; longest pause [\d.,]+ ms, on host-")
            )
            await page.click("[data-name=host-0]")
            await expect(page.locator("#node-history")).to_contain_text("action=reboot")
            await expect(page.locator("#node-history")).to_contain_text("detail=pause_ms=")


@pytest.mark.lab
async def test_operator_starts_sees_and_drops_a_copy_ahead(tmp_path):
    fleet = {
        "host_count": 4,
        "host_classes": [{"count": 4, "memory_mib": 64}],
        "reboot_required_ranges": [[0, 3]],
        "reboot_duration_s": 300,
    }
    guests = {"sizes": [{"memory_mib": 8, "count": 8}], "named_guests": []}
    scenario = load_scenario(write_scenario(tmp_path, "copy-ahead", fleet=fleet, guests=guests))

    async def run_command(*arguments):
        command = ("exec", "--directory", lab.directory, "--", "hitless", *arguments)
        return (await asyncio.to_thread(run_lab_command, *command)).stdout

    async with (
        open_lab(scenario, LaunchOptions(tmp_path / "lab")) as lab,
        open_page(lab.server_urls[0]) as page,
    ):
        await sign_in(page, Path(lab.directory, "viewer.token").read_text())
        options = ("--to", "6.0.1", "--soak", "0s", "--copy-ahead-hosts", "1")
        output = await run_command("apply", *options, "--yes", "--detach")
        assert "the guests of 1 more host are copied ahead" in output
        await expect(page.locator("#legend")).to_contain_text("1 in maintenance", timeout=60_000)
        note = page.locator("#migration-note")
        await expect(note).to_contain_text("copying ahead: host-", timeout=60_000)
        assert re.search(r"Copy ahead +host-", await run_command("status"))

        await run_command("set", "--copy-ahead-hosts", "0")

        await expect(note).not_to_contain_text("copying ahead", timeout=60_000)
        assert re.search(r"copied ahead.* 1 dropped", await run_command("report"))
