"""Loads this node's renewed certificate into a running HAProxy, through its runtime API.

A reload would start another process, and end the old one's connections.
"""

import asyncio
import contextlib
import re
from pathlib import Path

from cryptography import x509
from cryptography.hazmat.primitives import hashes

from hitless.linux.files import write_file
from hitless.protocol.configuration import HaproxyConfig
from hitless.rpc.pem_files import Contents
from hitless.rpc.tls import TlsConfig

_TIMEOUT_S = 1.0


async def install_certificate(config: HaproxyConfig, tls: TlsConfig, contents: Contents) -> None:
    """Change only what differs.

    Raises ConnectionError or TimeoutError if HAProxy is down or stalled, and else OSError.
    """
    path, content = Path(config.certificate), tls.join_key_pair(contents)
    authority = config.authority or tls.authority
    if not path.exists() or path.read_bytes() != content:  # For HAProxy's next start.
        await asyncio.to_thread(write_file, path, content)
    async with asyncio.timeout(_TIMEOUT_S):
        await _replace_file(config.admin_socket, "ca-file", authority, contents[tls.authority])
        await _replace_file(config.admin_socket, "cert", config.certificate, content)


async def _replace_file(admin_socket: str, kind: str, path: str, content: bytes) -> None:
    certificates = x509.load_pem_x509_certificates(content)
    expected = {
        item.fingerprint(hashes.SHA1()).hex().upper()
        for item in (certificates[:1] if kind == "cert" else certificates)
    }
    subject = f"ssl {kind} {path}"
    description = await _run_command(admin_socket, f"show {subject}", "SHA1 FingerPrint")
    if set(re.findall(r"^SHA1 FingerPrint: (\w+)", description, re.MULTILINE)) != expected:
        await _run_command(admin_socket, f"abort {subject}", "")  # Of an interrupted attempt.
        await _run_command(admin_socket, f"set {subject}", "ransaction created", content)
        await _run_command(admin_socket, f"commit {subject}", "Success!")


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
