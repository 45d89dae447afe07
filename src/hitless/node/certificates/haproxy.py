"""Loads this node's renewed certificate into a running HAProxy, through its runtime API.

A reload would start another process, and end the old one's connections. The `ca-file` is only
compared, because HAProxy 2.6 can crash after a change of it
(journal/design/renewal-upload-backup.md).
"""

import asyncio
import contextlib
import re
from pathlib import Path

from cryptography import x509
from cryptography.hazmat.primitives import hashes

from hitless.linux.files import write_file
from hitless.protocol.configuration import HaproxyConfig

_TIMEOUT_S = 1.0


async def install_certificate(config: HaproxyConfig, content: bytes) -> None:
    """Raises ConnectionError or TimeoutError if HAProxy is down or stalled, and else OSError."""
    path, admin_socket = Path(config.certificate), config.admin_socket
    if not path.exists() or path.read_bytes() != content:  # For HAProxy's next start.
        await asyncio.to_thread(write_file, path, content)
    subject = f"ssl cert {config.certificate}"
    async with asyncio.timeout(_TIMEOUT_S):
        if await _fetch_fingerprints(admin_socket, subject) != _list_fingerprints(content)[:1]:
            await _run_command(admin_socket, f"abort {subject}", "")  # An interrupted attempt.
            await _run_command(admin_socket, f"set {subject}", "Transaction created", content)
            await _run_command(admin_socket, f"commit {subject}", "Success!")


async def check_authorities(admin_socket: str, path: str, content: bytes) -> None:
    """Raise OSError unless HAProxy has loaded `content` from its `ca-file` at `path`."""
    async with asyncio.timeout(_TIMEOUT_S):
        fingerprints = await _fetch_fingerprints(admin_socket, f"ssl ca-file {path}")
    if set(fingerprints) != set(_list_fingerprints(content)):
        raise OSError(f"{path} has changed; reload HAProxy")


def _list_fingerprints(content: bytes) -> list[str]:
    certificates = x509.load_pem_x509_certificates(content)
    return [certificate.fingerprint(hashes.SHA1()).hex().upper() for certificate in certificates]


async def _fetch_fingerprints(admin_socket: str, subject: str) -> list[str]:
    description = await _run_command(admin_socket, f"show {subject}", "SHA1 FingerPrint")
    return re.findall(r"^SHA1 FingerPrint: (\w+)", description, re.MULTILINE)


async def _run_command(
    admin_socket: str, command: str, expected_text: str, payload: bytes = b""
) -> str:
    try:
        reader, writer = await asyncio.open_unix_connection(admin_socket)
    except OSError as error:
        error.filename = admin_socket
        raise
    with contextlib.closing(writer):
        writer.write(command.encode() + (b" <<\n" + payload if payload else b"") + b"\n")
        reply = (await reader.read()).decode(errors="replace")
    if not reply:
        raise ConnectionResetError(f"HAProxy has closed {admin_socket} during `{command}`")
    if expected_text not in reply:
        raise OSError(f"HAProxy refuses `{command}`: {' '.join(reply.split())[:300]}")
    return reply
