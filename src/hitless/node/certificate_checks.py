"""Verifies TLS files as a peer would, and that they stay valid for long enough."""

import contextlib
import datetime
import functools
import hashlib
import ssl
from pathlib import Path

from cryptography import x509

from hitless.rpc.tls import TlsConfig, load_context


def find_certificate_problems(config: TlsConfig, valid_for_s: float, name: str | None) -> list[str]:
    """`name` is the one that clients expect in the certificate."""
    try:
        server_context = _load_server_context(config, _hash_files(config))
        certificate = _load_certificates(config.certificate)[0]
        expiry_times = {config.certificate: certificate.not_valid_after_utc}
        authorities = _load_certificates(config.authority)
        if issuers := [item for item in authorities if item.subject == certificate.issuer]:
            expiry_times[config.authority] = max(item.not_valid_after_utc for item in issuers)
        problems = [
            problem
            for path, expires_at in expiry_times.items()
            if (problem := describe_expiry(f"the certificate {path}", expires_at, valid_for_s))
        ]
        if not problems:
            _verify_as_client(server_context, config.authority, name)
    except ssl.SSLCertVerificationError as error:
        return [f"the certificate {config.certificate} is invalid: {error.verify_message}"]
    except (OSError, ValueError) as error:
        return [str(error)]
    return problems


def describe_expiry(subject: str, expires_at: datetime.datetime, valid_for_s: float) -> str:
    """Return "" if `expires_at` is more than `valid_for_s` ahead."""
    remaining_s = (expires_at - datetime.datetime.now(datetime.UTC)).total_seconds()
    date = f"{expires_at:%Y-%m-%d %H:%M:%S} UTC"
    if remaining_s <= 0:
        return f"{subject} expired at {date}"
    if remaining_s <= valid_for_s:
        return f"{subject} expires at {date}, before the window ends"
    return ""


def _hash_files(config: TlsConfig) -> bytes:
    digest = hashlib.sha256()
    for path in (config.authority, config.certificate, config.key):
        with contextlib.suppress(OSError):  # `load_context` names the cause.
            digest.update(Path(path).read_bytes())
    return digest.digest()


@functools.lru_cache(maxsize=8)
def _load_server_context(config: TlsConfig, _content_digest: bytes) -> ssl.SSLContext:
    """`plan`, `apply` and each pass repeat the check, whose cost is this and the handshake."""
    return load_context(config, server_side=True)


def _load_certificates(path: str) -> list[x509.Certificate]:
    return x509.load_pem_x509_certificates(Path(path).read_bytes())


@functools.lru_cache(maxsize=8)
def _verify_as_client(server_context: ssl.SSLContext, authority: str, name: str | None) -> None:
    client_context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    client_context.load_verify_locations(authority)
    client_context.check_hostname = name is not None
    to_client, to_server = ssl.MemoryBIO(), ssl.MemoryBIO()
    client = client_context.wrap_bio(to_client, to_server, server_hostname=name)
    server = server_context.wrap_bio(to_server, to_client, server_side=True)
    for _ in range(2):  # A HelloRetryRequest, which selects the curve, adds a round trip.
        with contextlib.suppress(ssl.SSLWantReadError):
            client.do_handshake()
            return
        with contextlib.suppress(ssl.SSLWantReadError):
            server.do_handshake()
    client.do_handshake()
