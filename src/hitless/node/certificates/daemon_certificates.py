"""Finds the TLS files of the server and the database agent that share a node with this agent.

A handshake cannot judge them: a daemon presents its last valid certificate until it restarts.
"""

import contextlib
from pathlib import Path

import msgspec

from hitless.protocol.configuration import NodeConfig
from hitless.rpc.tls import TlsConfig

# Relative to the directory of the node's certificate, as `hitless deploy` and the lab place them.
_CONFIG_PATHS = ("server.toml", "server/server.toml", "database/database.toml")


class _DaemonConfig(msgspec.Struct):
    tls: TlsConfig | None = None
    server: "_DaemonConfig | None" = None


def list_daemon_tls_configs(config: NodeConfig) -> list[TlsConfig]:
    tls_configs = []
    for name in _CONFIG_PATHS:
        path = Path(config.tls.certificate).parent / name
        with contextlib.suppress(OSError, ValueError):  # Most nodes run neither daemon.
            daemon = msgspec.toml.decode(path.read_bytes(), type=_DaemonConfig)
            tls_configs.append((daemon.server or daemon).tls)
    return list(filter(None, tls_configs))
