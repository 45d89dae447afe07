"""Clients of a lab's two APIs and of its database. They work in the client's network namespace."""

import os
import sys
from pathlib import Path

import asyncpg
import httpx

from hitless.cli.client import OperatorClient
from hitless.database.config import DatabaseConfig
from hitless.database.connection import BaseConnection
from hitless.linux.files import read_secret
from hitless.protocol.configuration import load_toml
from hitless.rpc.tls import create_anonymous_context
from hitless.server.config import OperatorConfig
from hitless_cloud.deployment.ports import POSTGRES_PORT
from hitless_lab.description import LabDescription, LabError


def create_api_client(description: LabDescription) -> httpx.AsyncClient:
    """Return a client of the cloud's API, with the administrator's token."""
    return httpx.AsyncClient(
        base_url=description.api_url,
        headers={"Authorization": f"Bearer {description.admin_token}"},
        verify=create_anonymous_context(description.authority),
        timeout=10,
        trust_env=False,
    )


async def connect_to_database_server(config: DatabaseConfig, address: str) -> BaseConnection:
    """Connect to the server at `address`, whether or not it is the primary."""
    connection: BaseConnection = await asyncpg.connect(
        host=address,
        port=POSTGRES_PORT,
        user=config.user,
        password=read_secret(config.password_file),
        database=config.name,
        ssl=create_anonymous_context(config.authority),
    )
    return connection


def create_operator_client(
    description: LabDescription, *, retry_timeout_s: float = 45
) -> OperatorClient:
    config = load_toml(description.operator_config, OperatorConfig).client
    if config is None:
        raise LabError(f"{description.operator_config} has no [client] table")
    return OperatorClient(config, retry_timeout_s=retry_timeout_s)


def get_client_environment(description: LabDescription) -> dict[str, str]:
    """Return the caller's environment with what programs need to reach the lab."""
    inherited = {k: v for k, v in os.environ.items() if not k.lower().endswith("_proxy")}
    return inherited | {
        "PATH": f"{Path(sys.executable).parent}:{os.environ.get('PATH', os.defpath)}",
        "HITLESS_CONFIG": description.operator_config,
        "HITLESS_LAB_DIRECTORY": description.directory,
        "CLOUD_API_URL": description.api_url,
        "CLOUD_API_TOKEN": description.tenants[0].token,
        "CLOUD_ADMIN_TOKEN": description.admin_token,
        **dict.fromkeys(
            ("CURL_CA_BUNDLE", "SSL_CERT_FILE", "REQUESTS_CA_BUNDLE"), description.authority
        ),
    }
