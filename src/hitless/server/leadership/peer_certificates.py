"""Reads the certificates that the servers and the journal's PostgreSQL servers present."""

import asyncio
import contextlib
import ssl
import struct
from urllib.parse import urlsplit

from hitless.protocol.certificates import CertificateStatus
from hitless.rpc.tls import create_anonymous_context, create_context
from hitless.server.config import ServerConfig

_CONNECT_TIMEOUT_S = 0.5
_POSTGRES_SSL_REQUEST = struct.pack("!II", 8, 80877103)


async def fetch_peer_certificates(
    config: ServerConfig, server_urls: dict[str, str]
) -> dict[str, CertificateStatus]:
    """Return them by subject. A peer that does not answer is omitted."""
    context = create_context(config.tls, server_side=False)
    targets = {f"{name}/server": (url, context) for name, url in server_urls.items()}
    if config.journal.authority:
        context = create_anonymous_context(config.journal.authority)
        for address in config.journal.addresses:
            targets[f"database {address}"] = (f"postgresql://{address}", context)
    statuses = await asyncio.gather(*(_fetch_certificate(*item) for item in targets.values()))
    return {subject: status for subject, status in zip(targets, statuses, strict=True) if status}


async def _fetch_certificate(url: str, context: ssl.SSLContext) -> CertificateStatus | None:
    try:
        address = urlsplit(url)
        async with asyncio.timeout(_CONNECT_TIMEOUT_S):
            reader, writer = await asyncio.open_connection(address.hostname, address.port or 443)
            with contextlib.closing(writer):
                if address.scheme == "postgresql":
                    writer.write(_POSTGRES_SSL_REQUEST)
                    if await reader.read(1) != b"S":
                        return None
                await writer.start_tls(context, server_hostname=address.hostname)
                expiry = writer.get_extra_info("peercert")["notAfter"]
    except ssl.SSLCertVerificationError as error:
        problem = f"the certificate of {url} is invalid: {error.verify_message}"
        return CertificateStatus(url, None, problem)
    except (OSError, ValueError):
        return None
    return CertificateStatus(url, ssl.cert_time_to_seconds(expiry))
