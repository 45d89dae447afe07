"""The dashboard, metrics, report and API guards, on a cloud whose upgrade has paused."""

import asyncio
import contextlib
import json
import ssl
import tempfile
from pathlib import Path

import httpx
import pytest
import pytest_asyncio
from playwright.async_api import expect
from prometheus_client.parser import text_string_to_metric_families

from hitless.orchestrator.model.policy import Policy
from hitless.orchestrator.model.records import StepSoakFinished
from hitless.server.api.messages import ApplyRequest, PolicyChange
from hitless.server.api.routing import MAX_BODY_BYTES, REQUESTS_PER_S
from hitless.server.dashboard.snapshot import Snapshot
from hitless_lab.clients import create_operator_client, get_client_environment
from hitless_lab.launcher.lifecycle import LaunchOptions, open_lab
from hitless_lab.scenario import load_scenario
from tests.support.browser import open_page, sign_in
from tests.support.waiting import wait_until

pytestmark = [
    pytest.mark.lab,
    pytest.mark.xdist_group("monitoring"),
    pytest.mark.asyncio(loop_scope="module"),
]
REPOSITORY = Path(__file__).parents[2]
MARKUP = "<img src=x onerror=alert(1)> $(id) \x1b[31m"


@pytest_asyncio.fixture(scope="module", loop_scope="module")
async def lab():
    scenario = load_scenario(REPOSITORY / "scenarios/smoke.toml")
    with tempfile.TemporaryDirectory(prefix="hitless-lab-") as directory:
        async with (
            open_lab(scenario, LaunchOptions(Path(directory, "lab"))) as description,
            create_operator_client(description) as client,
        ):

            async def has_control_soaked():
                finished = StepSoakFinished("role:control")
                return any(entry.record == finished for entry in await client.get_history())

            async def is_soaking():
                return {"wave:1", "role:network"} <= (await client.get_status()).soaks.keys()

            async def has_monitor_read_pause():
                """The monitor polls the journal, so it lags behind the status."""
                snapshot = await client.request("GET", "/v1/dashboard", Snapshot)
                return any("operator_hold" in line.text for line in snapshot.journal)

            await client.apply(ApplyRequest("2", Policy(soak_s=5)))
            await wait_until(has_control_soaked, 90)
            await client.change_policy(PolicyChange(soak_s=600))  # Before the next soaks start.
            await wait_until(is_soaking, 60)
            await client.pause(MARKUP)
            await wait_until(has_monitor_read_pause)
            yield description


def read_token(lab, user):
    return Path(lab.directory, f"{user}.token").read_text().strip()


def create_http_client(lab, user):
    return httpx.AsyncClient(
        headers={"Authorization": f"Bearer {read_token(lab, user)}"} if user else {},
        verify=ssl.create_default_context(cafile=lab.authority),
        trust_env=False,
    )


async def find_leader_url(lab):
    async with create_operator_client(lab) as client:
        return (await client.get_leader()).url


async def run_program(lab, *command, stdin=b"", cwd=None):
    pipe = asyncio.subprocess.PIPE
    process = await asyncio.create_subprocess_exec(
        *command, stdin=pipe, stdout=pipe, env=get_client_environment(lab), cwd=cwd
    )
    output, _ = await process.communicate(stdin)
    assert process.returncode == 0, output.decode()
    return output.decode()


async def test_dashboard_on_a_follower_shows_the_pause_as_text(lab):
    leader_url = await find_leader_url(lab)
    async with open_page(next(url for url in lab.server_urls if url != leader_url)) as page:
        await sign_in(page, read_token(lab, "viewer"))
        await expect(page.locator("#state")).to_have_text("paused")
        await expect(page.locator("#blockers")).to_contain_text("<img src=x onerror=alert(1)>")
        await expect(page.locator("#journal")).to_contain_text("operator_hold")
        await expect(page.locator("#legend")).to_have_text("Hosts: 1 completed 2 pending")
        await expect(page.locator("#fleet .cell.completed")).to_have_count(5)
        await expect(page.locator("#cap")).to_contain_text("Not yet on release 2: 9 members")
        await expect(page.locator("#handoff-summary")).to_contain_text("1 handoff;")
        await expect(page.locator("#analysis")).to_contain_text("Before the change")
        assert await page.locator("img").count() == 0


async def test_only_the_leader_reports_the_upgrade_in_metrics(lab):
    async with create_http_client(lab, "viewer") as client:
        texts = [(await client.get(f"{url}/metrics")).text for url in lab.server_urls]
    samples = [
        (sample.name, *sample.labels.values(), sample.value)
        for family in text_string_to_metric_families("".join(texts))
        for sample in family.samples
    ]
    assert sorted(item[1] for item in samples if item[0] == "hitless_leader") == [0, 0, 1]
    assert samples.count(("hitless_upgrade_paused", "operator_hold", 1)) == 1
    assert ("hitless_hosts", "completed", 1) in samples
    assert ("hitless_handoff_pause_seconds_count", 1) in samples
    await run_program(lab, "promtool", "check", "metrics", stdin=max(texts, key=len).encode())
    await run_program(lab, "promtool", "check", "rules", REPOSITORY / "deploy/alerts.yml")


async def test_report_names_the_actor_and_escapes_controls(lab):
    [report] = json.loads(await run_program(lab, "hitless", "report", "--json"))
    assert [command["actor"] for command in report["commands"]][:2] == ["operator"] * 2
    assert [item["result"] for item in report["maintenances"]] == ["completed"] * 5
    text = await run_program(lab, "hitless", "report")
    assert "Upgrade from release 1 to 2: paused" in text
    assert "$(id) \\x1b[31m" in text
    assert "The host limit's slots: " in text
    assert [item["node"][:5] for item in report["timing"]["slowest_nodes"]] == ["host-"]
    url = await find_leader_url(lab)
    async with create_http_client(lab, "viewer") as client:
        [served] = (await client.get(f"{url}/v1/report?to=2")).json()
        assert served["timing"]["phases"] == report["timing"]["phases"]
        assert (await client.get(f"{url}/v1/report?to=3")).json() == []


async def test_every_route_needs_a_token_and_commands_need_an_operator(lab):
    url = await find_leader_url(lab)
    async with (
        create_http_client(lab, None) as anonymous,
        create_http_client(lab, "viewer") as viewer,
    ):
        paths = (await anonymous.get(f"{url}/openapi.json")).json()["paths"]
        forbidden = set()
        for path, operations in paths.items():
            for method in operations:
                assert (await anonymous.request(method, url + path)).status_code == 401
                if (
                    method != "get"
                    and (await viewer.request(method, url + path)).status_code == 403
                ):
                    forbidden.add(path)
    changing = {path for path, operations in paths.items() if operations.keys() != {"get"}}
    assert changing - forbidden == {
        "/v1/check",
        "/v1/plan",
        "/v1/rollback/plan",
        "/v1/dashboard/plan",
        "/v1/dashboard/reports/{operation_id}",
    }


async def test_size_and_rate_are_limited(lab):
    url = await find_leader_url(lab)
    async with create_http_client(lab, "viewer") as client:
        for content in (b" " * (MAX_BODY_BYTES + 1), b"[" * 100_000):
            assert (await client.post(f"{url}/v1/plan", content=content)).status_code == 400
    host, port = url.removeprefix("https://").split(":")
    context = ssl.create_default_context(cafile=lab.authority)
    reader, writer = await asyncio.open_connection(host, port, ssl=context)
    token = read_token(lab, "viewer")
    request = f"GET /v1/leader HTTP/1.1\r\nHost: {host}\r\nAuthorization: Bearer {token}\r\n"
    writer.write((f"{request}\r\n" * int(REQUESTS_PER_S * 10)).encode())
    writer.write(f"{request}Connection: close\r\n\r\n".encode())
    assert b"HTTP/1.1 429" in await reader.read()
    writer.close()
    await asyncio.sleep(1)  # Refills the viewer's allowance for the next test.


async def test_no_secret_is_in_a_log_or_an_argument(lab):
    tokens = [path.read_text().strip() for path in Path(lab.directory).glob("*.token")]
    secrets = [*tokens, lab.admin_token, *(tenant.token for tenant in lab.tenants)]
    texts = [path.read_bytes() for path in Path(lab.directory).glob("nodes/*/logs/*.log")]
    for path in (entry / "cmdline" for entry in Path("/proc").glob("[0-9]*")):
        with contextlib.suppress(OSError):
            texts.append(path.read_bytes())
    assert any(b'"logger": "audit"' in text for text in texts)
    assert not [secret for secret in secrets if any(secret.encode() in text for text in texts)]


async def test_responses_match_the_document(lab, tmp_path):
    """Last, because it sends arbitrary commands."""
    configuration = f'headers = {{ Authorization = "Bearer {read_token(lab, "operator")}" }}\n'
    # A running host that is removed as powered off loses its volumes. Each later command for it
    # then waits a minute for its gate, which exceeds the timeout of a request.
    configuration += '[[operations]]\ninclude-path = "/v1/hosts/{host}/remove"\n'
    configuration += 'parameters = { "path.host" = "absent" }\n'
    (tmp_path / "schemathesis.toml").write_text(configuration)
    await run_program(
        lab,
        *("schemathesis", "run", f"{await find_leader_url(lab)}/openapi.json"),
        *("--tls-verify", lab.authority, "--rate-limit", "100/s"),
        *("--exclude-path", "/v1/events"),  # It never ends.
        *("--checks", "all", "--phases", "coverage,fuzzing", "--max-examples", "10", "--seed", "1"),
        cwd=tmp_path,
    )
