"""Opens the dashboard in Chromium."""

import contextlib
import re
import shutil

from playwright.async_api import async_playwright, expect

TIMEOUT_MS = 120_000  # One expectation can span a whole upgrade.
_FLAGS = ["--disable-background-networking", "--disable-component-update", "--disable-quic"]


@contextlib.asynccontextmanager
async def open_page(url, **options):
    """An uncaught error in the page fails the block. `options` are those of a browser context."""
    async with async_playwright() as playwright:
        browser = await playwright.chromium.launch(
            executable_path=shutil.which("chromium"), args=_FLAGS
        )
        page = await browser.new_page(ignore_https_errors=True, **options)
        errors = []
        page.on("pageerror", errors.append)
        page.set_default_timeout(TIMEOUT_MS)
        expect.set_options(timeout=TIMEOUT_MS)
        await page.goto(url)
        try:
            yield page
        finally:
            assert errors == []


async def submit_token(page, token):
    await page.fill("#token", token)
    await page.press("#token", "Enter")


async def sign_in(page, token):
    await submit_token(page, token)
    await expect(page.locator("main")).to_be_visible()


async def confirm_after(page, change_state):
    """Confirm the open dialog, and delay its request until `change_state` has returned."""

    async def delay_request(route):
        await change_state()
        await route.continue_()

    await page.route(re.compile("/(pause|resume|rollback)$"), delay_request, times=1)
    await page.click("#confirm")


async def wait_for_refreshes(page, refresh_count):
    """The footer has the time of the data, in seconds."""
    for _ in range(refresh_count):
        footer = page.locator("#session")
        await expect(footer).not_to_have_text(await footer.text_content())
