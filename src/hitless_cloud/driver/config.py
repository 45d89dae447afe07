"""The `[server.driver]` table of the built-in cloud."""

from typing import Annotated, Literal

from msgspec import Meta

from hitless.database.config import DatabaseConfig
from hitless.protocol.configuration import Strict
from hitless_cloud.services.limits import MAX_MEMORY_MIB


class BuiltinConfig(Strict, frozen=True, omit_defaults=True):
    kind: Literal["builtin"]
    database: DatabaseConfig
    api_health_url: str  # Through HAProxy, as tenants reach it.
    # HOST:PORT by node name, for moving the primary before a control node's reboot.
    database_agents: dict[str, str] = {}
    # The probes reach each API replica at its node agent's address, on this port.
    api_port: Annotated[int, Meta(ge=1, le=65535)] = 7002
    # Of a probe guest. By default 1 MiB, or 128 MiB if no such guest boots.
    probe_memory_mib: Annotated[int, Meta(ge=0, le=MAX_MEMORY_MIB)] = 0
