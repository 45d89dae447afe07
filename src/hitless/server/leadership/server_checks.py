"""Verifies that the standbys can replace this server."""

import asyncio
import functools
import socket
import ssl
from collections.abc import Collection, Mapping, Sequence
from urllib.parse import urlsplit

import httpx

from hitless.database.client import Database
from hitless.node.certificates.certificate_checks import describe_expiry, find_certificate_problems
from hitless.orchestrator.driver import Blocker, Node, PauseReason
from hitless.orchestrator.runtime.calls import call_with_retry, map_concurrently
from hitless.protocol.certificates import CertificateStatus
from hitless.rpc.tls import create_anonymous_context
from hitless.server.config import ServerConfig
from hitless.server.leadership.peer_certificates import fetch_peer_certificates
from hitless.server.storage.directory import list_urls

_RESOLVE_TIMEOUT_S = 10.0


class DirectoryServerChecks:
    """Finds the servers in the journal's directory, so it needs no configuration."""

    def __init__(self, config: ServerConfig, database: Database) -> None:
        self._config = config
        self._database = database

    async def check_certificates(self, valid_for_s: float) -> list[Blocker]:
        name, tls = self._config.name, self._config.tls
        problems = {f"{name}/server": "; ".join(find_certificate_problems(tls, valid_for_s, None))}
        urls = await call_with_retry(lambda: list_urls(self._database))
        urls.pop(name, None)
        # A peer that does not answer is no problem: an upgrade needs only one server.
        statuses = await fetch_peer_certificates(self._config, urls)
        problems |= {subject: _describe_problem(s, valid_for_s) for subject, s in statuses.items()}
        return _create_blockers("precondition_failed", problems)

    async def check_replacements(self, node: str, nodes: Sequence[Node]) -> list[Blocker]:
        urls = await list_urls(self._database)
        urls = select_replacements(node, nodes, urls, await _resolve_hosts(nodes, urls))
        if not urls:
            return []
        context = create_anonymous_context(self._config.tls.authority)
        async with httpx.AsyncClient(verify=context, trust_env=False) as client:
            causes = await asyncio.gather(*(_request_health(client, url) for url in urls.values()))
        problems = {
            f"{name}/server": cause and f"{url} must answer before {node} reboots: {cause}"
            for (name, url), cause in zip(urls.items(), causes, strict=True)
        }
        return _create_blockers("member_unreachable", problems)


def select_replacements(
    node: str,
    nodes: Sequence[Node],
    urls: dict[str, str],
    addresses: Mapping[str, Collection[str]] | None = None,
) -> dict[str, str]:
    """A server runs on the node that has its name, or else its host. Retired ones have neither.

    `addresses` has the IP addresses of the hosts that are DNS names.
    """

    def list_aliases(host: str) -> list[str]:
        return [host, *sorted((addresses or {}).get(host, ()))]

    def find_node(url: str) -> str | None:
        return next(filter(None, map(names_by_host.get, list_aliases(_get_host(url)))), None)

    names = {item.name for item in nodes}
    names_by_host = {
        host: item.name
        for item in nodes
        for host in list_aliases(_get_host(f"//{item.agent_address}"))
    }
    locations = {name: name if name in names else find_node(url) for name, url in urls.items()}
    if node not in locations.values():
        return {}
    return {name: url for name, url in urls.items() if locations[name] not in (node, None)}


@functools.lru_cache(maxsize=16_384)  # Every reboot needs it for all nodes.
def _get_host(url: str) -> str:
    return urlsplit(url).hostname or ""


async def _resolve_hosts(nodes: Sequence[Node], urls: dict[str, str]) -> dict[str, set[str]]:
    """Resolve only what neither a name nor a literal host locates. Raises ConnectionError."""
    node_hosts = {_get_host(f"//{item.agent_address}") for item in nodes}
    names = {item.name for item in nodes}
    server_hosts = {_get_host(url) for name, url in urls.items() if name not in names} - node_hosts

    async def resolve_host(host: str) -> set[str]:
        try:
            async with asyncio.timeout(_RESOLVE_TIMEOUT_S):
                results = await asyncio.get_running_loop().getaddrinfo(host, None)
        except UnicodeError:
            return set()
        except OSError as error:
            if error.errno in (socket.EAI_NONAME, socket.EAI_NODATA):  # A retired machine.
                return set()
            raise ConnectionError(
                f"cannot resolve {host} to locate the servers: {error!r}"
            ) from None
        return {str(result[4][0]) for result in results}

    hosts = sorted(server_hosts | node_hosts) if server_hosts else []
    return (await map_concurrently(resolve_host, hosts))[0]


def _create_blockers(reason: PauseReason, problems: dict[str, str]) -> list[Blocker]:
    return [Blocker(reason, subject, text) for subject, text in problems.items() if text]


def _describe_problem(status: CertificateStatus, valid_for_s: float) -> str:
    if status.expires_at is None:
        return status.error
    return describe_expiry(f"the certificate of {status.location}", status.expires_at, valid_for_s)


async def _request_health(client: httpx.AsyncClient, url: str) -> str:
    """Return the cause of a failure."""
    try:
        response = await client.get(f"{url}/health")
    except (httpx.HTTPError, ssl.SSLError) as error:
        return repr(error)
    return "" if response.status_code == 200 else f"{response.status_code} {response.text}"
