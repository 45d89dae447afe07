"""Verifies TLS files as a peer would, and that they stay valid for long enough."""

import datetime
import functools
import time

from cryptography import x509

from hitless.rpc.pem_files import read_pem_files
from hitless.rpc.tls import TlsConfig, verify_certificate


def find_certificate_problems(config: TlsConfig, valid_for_s: float, name: str | None) -> list[str]:
    """`name` is the one that clients expect in the certificate."""
    try:
        contents = tuple(read_pem_files(config.list_paths()).items())
        problems = [
            problem
            for path, expires_at in _read_expiry_times(config, contents).items()
            if (problem := describe_expiry(f"the certificate {path}", expires_at, valid_for_s))
        ]
        if not problems:
            _verify_contents(config, contents, name)
    except OSError as error:
        return [str(error)]
    return problems


def describe_expiry(subject: str, expires_at: float, valid_for_s: float) -> str:
    """Return "" if the Unix time `expires_at` is more than `valid_for_s` ahead."""
    remaining_s = expires_at - time.time()
    date = f"{datetime.datetime.fromtimestamp(expires_at, datetime.UTC):%Y-%m-%d %H:%M:%S} UTC"
    if remaining_s <= 0:
        return f"{subject} expired at {date}"
    if remaining_s <= valid_for_s:
        return f"{subject} expires at {date}, before the window ends"
    return ""


def _read_expiry_times(
    config: TlsConfig, contents: tuple[tuple[str, bytes], ...]
) -> dict[str, float]:
    """Unlike a handshake, this has the date of an expired certificate too."""
    try:
        certificate = x509.load_pem_x509_certificates(dict(contents)[config.certificate])[0]
        authorities = x509.load_pem_x509_certificates(dict(contents)[config.authority])
    except ValueError:
        return {}  # The handshake names the file.
    expiry_times = {config.certificate: certificate.not_valid_after_utc}
    if issuers := [item for item in authorities if item.subject == certificate.issuer]:
        expiry_times[config.authority] = max(item.not_valid_after_utc for item in issuers)
    return {path: expires_at.timestamp() for path, expires_at in expiry_times.items()}


@functools.lru_cache(maxsize=8)
def _verify_contents(
    config: TlsConfig, contents: tuple[tuple[str, bytes], ...], name: str | None
) -> None:
    """`plan`, `apply` and each pass repeat the check, whose cost is this handshake."""
    verify_certificate(config, dict(contents), name)
