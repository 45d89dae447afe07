"""The `[server.driver]` table of the built-in cloud."""

from typing import Literal

from hitless.database.config import DatabaseConfig
from hitless.protocol.configuration import Strict


class BuiltinConfig(Strict, frozen=True):
    kind: Literal["builtin"]
    database: DatabaseConfig
    api_health_url: str  # Through HAProxy, as tenants reach it.
    # Patroni's REST API by node name; its members have the nodes' names. It verifies the
    # orchestrator's client certificate.
    patroni_urls: dict[str, str] = {}
