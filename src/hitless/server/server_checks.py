"""Verifies the certificates of this server and of the standbys that may have to replace it."""

import asyncio
import ssl
from urllib.parse import urlsplit

from cryptography import x509

from hitless.database.client import Database
from hitless.node.certificate_checks import describe_expiry, find_certificate_problems
from hitless.orchestrator.calls import call_with_retry
from hitless.orchestrator.driver import Blocker
from hitless.rpc.tls import create_anonymous_context
from hitless.server.config import ServerConfig
from hitless.server.directory import list_urls

_CONNECT_TIMEOUT_S = 0.5


async def check_servers(
    config: ServerConfig, database: Database, valid_for_s: float
) -> list[Blocker]:
    problems = {config.name: "; ".join(find_certificate_problems(config.tls, valid_for_s, None))}
    if not problems[config.name]:
        urls = await call_with_retry(lambda: list_urls(database))
        urls.pop(config.name, None)
        context = create_anonymous_context(config.tls.authority)
        results = await asyncio.gather(
            *(_check_url(u, context, valid_for_s) for u in urls.values())
        )
        problems |= zip(urls, results, strict=True)
    return [
        Blocker("precondition_failed", f"{name}/server", problem)
        for name, problem in problems.items()
        if problem
    ]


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
