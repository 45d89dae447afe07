"""Verifies that the standbys can replace this server."""

import asyncio
import ssl
from collections.abc import Sequence
from urllib.parse import urlsplit

import httpx
from cryptography import x509

from hitless.database.client import Database
from hitless.node.certificate_checks import describe_expiry, find_certificate_problems
from hitless.orchestrator.calls import call_with_retry
from hitless.orchestrator.driver import Blocker, Node, PauseReason
from hitless.rpc.tls import create_anonymous_context
from hitless.server.config import ServerConfig
from hitless.server.directory import list_urls

_CONNECT_TIMEOUT_S = 0.5


class DirectoryServerChecks:
    """Finds the servers in the journal's directory, so it needs no configuration."""

    def __init__(self, config: ServerConfig, database: Database) -> None:
        self._config = config
        self._database = database

    async def check_certificates(self, valid_for_s: float) -> list[Blocker]:
        name, tls = self._config.name, self._config.tls
        problems = {name: "; ".join(find_certificate_problems(tls, valid_for_s, None))}
        if not problems[name]:
            urls = await call_with_retry(lambda: list_urls(self._database))
            urls.pop(name, None)
            context = create_anonymous_context(tls.authority)
            results = await asyncio.gather(
                *(_check_url(url, context, valid_for_s) for url in urls.values())
            )
            problems |= zip(urls, results, strict=True)
        return _create_blockers("precondition_failed", problems)

    async def check_replacements(self, node: str, nodes: Sequence[Node]) -> list[Blocker]:
        urls = select_replacements(node, nodes, await list_urls(self._database))
        if not urls:
            return []
        context = create_anonymous_context(self._config.tls.authority)
        async with httpx.AsyncClient(verify=context, trust_env=False) as client:
            causes = await asyncio.gather(*(_request_health(client, url) for url in urls.values()))
        problems = {
            name: cause and f"{url} must answer before {node} reboots: {cause}"
            for (name, url), cause in zip(urls.items(), causes, strict=True)
        }
        return _create_blockers("member_unreachable", problems)


def select_replacements(node: str, nodes: Sequence[Node], urls: dict[str, str]) -> dict[str, str]:
    """A server runs on the node that has its name, or else its host. Retired ones have neither."""
    names = {item.name for item in nodes}
    names_by_host = {urlsplit(f"//{item.agent_address}").hostname: item.name for item in nodes}
    locations = {
        name: name if name in names else names_by_host.get(urlsplit(url).hostname)
        for name, url in urls.items()
    }
    if node not in locations.values():
        return {}
    return {name: url for name, url in urls.items() if locations[name] not in (node, None)}


def _create_blockers(reason: PauseReason, problems: dict[str, str]) -> list[Blocker]:
    return [Blocker(reason, f"{name}/server", text) for name, text in problems.items() if text]


async def _request_health(client: httpx.AsyncClient, url: str) -> str:
    """Return the cause of a failure. A server of hitless 0.1.0 lacks the route, and answers 404."""
    try:
        response = await client.get(f"{url}/health")
    except (httpx.HTTPError, ssl.SSLError) as error:
        return repr(error)
    return "" if response.status_code in (200, 404) else f"{response.status_code} {response.text}"


async def _check_url(url: str, context: ssl.SSLContext, valid_for_s: float) -> str:
    """A server that does not answer is no problem: an upgrade needs only one."""
    try:
        address = urlsplit(url)
        async with asyncio.timeout(_CONNECT_TIMEOUT_S):
            _, writer = await asyncio.open_connection(
                address.hostname, address.port or 443, ssl=context
            )
    except ssl.SSLCertVerificationError as error:
        return f"the certificate of {url} is invalid: {error.verify_message}"
    except (OSError, ValueError):
        return ""
    content = writer.get_extra_info("ssl_object").getpeercert(binary_form=True)
    writer.transport.abort()
    expires_at = x509.load_der_x509_certificate(content).not_valid_after_utc
    return describe_expiry(f"the certificate of {url}", expires_at, valid_for_s)
