"""Probes `health_url`, which should go through the fleet's load balancer."""

import asyncio
import ssl
import time

import httpx

from hitless.drivers.static.config import StaticConfig
from hitless.orchestrator.driver import Blocker
from hitless.protocol.configuration import ConfigurationError
from hitless.rpc.tls import create_anonymous_context

_REQUEST_TIMEOUT_S = 3.0
_ATTEMPT_COUNT = 3  # One failed request is no evidence of an outage.
_RETRY_INTERVAL_S = 0.1


def create_health_context(config: StaticConfig) -> ssl.SSLContext:
    if not config.health_authority:
        return ssl.create_default_context()
    try:
        return create_anonymous_context(config.health_authority)
    except (OSError, ValueError) as error:
        raise ConfigurationError(f"server.driver.health_authority: {error}") from None


class HealthProbe:
    def __init__(self, config: StaticConfig) -> None:
        context = create_health_context(config)
        self._http = httpx.AsyncClient(verify=context, timeout=None, trust_env=False)
        self._url = config.health_url

    async def close(self) -> None:
        await self._http.aclose()

    async def find_blockers(self) -> list[Blocker]:
        for _ in range(_ATTEMPT_COUNT):
            if not (failure := await self._send_request()):
                return []
            await asyncio.sleep(_RETRY_INTERVAL_S)
        # Without the URL, which may hold a password or a token: every viewer sees a blocker.
        return [Blocker("api_unhealthy", "health_url", f"its request failed: {failure}")]

    async def measure_latency(self) -> float | None:
        started_at = time.monotonic()
        return None if await self._send_request() else time.monotonic() - started_at

    async def _send_request(self) -> str:
        """Return the cause of a failure, or "" after a success."""
        try:
            async with asyncio.timeout(_REQUEST_TIMEOUT_S):  # httpx would limit only each read.
                response = await self._http.get(self._url)
        except TimeoutError:
            return f"no complete response in {_REQUEST_TIMEOUT_S:g} s"
        except (httpx.HTTPError, ssl.SSLError) as error:
            return repr(error)
        return "" if response.is_success else f"HTTP {response.status_code}"
