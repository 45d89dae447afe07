import httpx

from hitless_cloud.driver import checks


async def test_blocker_has_no_secret_of_api_health_url(monkeypatch):
    monkeypatch.setattr(checks, "API_TIMEOUT_S", 0)
    transport = httpx.MockTransport(lambda request: httpx.Response(503))
    async with httpx.AsyncClient(transport=transport) as http:
        url = "https://probe:secret@127.0.0.1/health"
        [blocker] = await checks.GateChecks(None, None, http, url).check_api()
    assert "HTTP 503" in blocker.detail
    assert "secret" not in blocker.detail
