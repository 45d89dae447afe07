"""Finds the driver that `[server.driver]` selects, among the entry points `hitless.drivers`."""

import dataclasses
from collections.abc import Callable, Collection, Mapping
from importlib.metadata import entry_points
from typing import Any, TypeVar

import msgspec

from hitless.database.config import DatabaseConfig
from hitless.drivers.schema_commands import SchemaTable, refuse_schema_table
from hitless.orchestrator.driver import CoreDriver
from hitless.protocol.bundle import Bundle
from hitless.protocol.configuration import ConfigurationError
from hitless.protocol.node_api import NodeApi
from hitless.rpc.tls import TlsConfig

T = TypeVar("T")


@dataclasses.dataclass(frozen=True)
class DriverContext:
    """What a server gives to the driver of one term."""

    nodes: NodeApi
    get_bundle: Callable[[str], Bundle]  # By release. Raises RefusedError.
    journal: DatabaseConfig  # A driver may keep a table of its own there.
    tls: TlsConfig
    list_operation_releases: Callable[[], Collection[str]] = tuple  # Empty without an operation.
    get_schema_table: Callable[[], SchemaTable] = refuse_schema_table


DriverTable = Mapping[str, Any]
DriverFactory = Callable[[DriverContext], CoreDriver]


def load_driver_factory(table: DriverTable) -> DriverFactory:
    """Validate the driver's configuration now; each leader's term creates its own driver."""
    drivers = entry_points(group="hitless.drivers")
    if not isinstance(kind := table.get("kind"), str) or kind not in drivers.names:
        raise ConfigurationError(
            f"server.driver.kind={kind!r} is not one of {sorted(drivers.names)}"
        )
    factory: DriverFactory = drivers[kind].load()(table)
    return factory


def convert_driver_config(table: DriverTable, config_type: type[T]) -> T:
    try:
        return msgspec.convert(table, config_type)
    except msgspec.ValidationError as error:
        raise ConfigurationError(f"server.driver: {error}") from None
