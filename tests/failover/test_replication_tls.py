"""A member replicates only from a server whose certificate names the member's address."""

import socket
import ssl
import struct
import subprocess

import pytest

from hitless.node.certificates.issuance import create_authority, issue_certificate, write_credential
from hitless_cloud.failover.config import AgentConfig
from hitless_cloud.failover.settings import Settings

PASSWORD_REQUEST = b"R" + struct.pack(">II", 8, 3)


def receive_password(listener, context):
    """Act as a PostgreSQL server that asks for the password in clear text."""
    connection, _ = listener.accept()
    connection.settimeout(30)
    connection.recv(8)
    connection.sendall(b"S")
    try:
        with context.wrap_socket(connection, server_side=True) as stream:
            stream.recv(4096)
            stream.sendall(PASSWORD_REQUEST)
            return stream.recv(4096)[5:-1]
    except OSError:
        return b""


@pytest.mark.parametrize(("address", "expected"), [("127.0.0.1", b"secret"), ("127.0.0.7", b"")])
def test_password_goes_only_to_the_members_certificate(tmp_path, address, expected):
    authority = create_authority()
    own, other = (issue_certificate(authority, name, "control", [address]) for name in "ab")
    tls = write_credential(tmp_path, "node", own, authority.certificate)
    (tmp_path / "other.pem").write_bytes(other.certificate + other.key)
    (tmp_path / "password").write_text("secret")
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(tmp_path / "other.pem")
    with socket.create_server(("127.0.0.1", 0)) as listener:
        listener.settimeout(30)
        config = AgentConfig(
            *("a", dict.fromkeys("ab", "127.0.0.1"), tls, str(tmp_path / "password"), ()),
            runtime_directory=str(tmp_path),
            postgres_port=listener.getsockname()[1],
        )
        settings = Settings(config)
        settings.write_access_files()
        command = [f"{config.bin_directory}/psql", "-w", settings.format_connection("b")]
        with subprocess.Popen(command, stdin=subprocess.DEVNULL):
            assert receive_password(listener, context) == expected
