"""The `[server.driver]` table of the built-in cloud."""

from typing import Literal

from hitless.database.config import DatabaseConfig
from hitless.protocol.configuration import Strict


class BuiltinConfig(Strict, frozen=True):
    kind: Literal["builtin"]
    database: DatabaseConfig
    api_health_url: str  # Through HAProxy, as tenants reach it.
    # HOST:PORT by node name, for moving the primary before a control node's reboot.
    database_agents: dict[str, str] = {}
