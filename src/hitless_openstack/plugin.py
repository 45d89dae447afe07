"""The entry point of `kind = "openstack"`."""

import importlib.util

from hitless.drivers.discovery import DriverFactory, DriverTable, convert_driver_config
from hitless.protocol.configuration import ConfigurationError
from hitless_openstack.config import OpenStackConfig


def require_sdk() -> None:
    if importlib.util.find_spec("openstack") is None:
        raise ConfigurationError("the openstack driver needs the extra hitless[openstack]")


def create_factory(table: DriverTable) -> DriverFactory:
    require_sdk()
    from hitless_openstack.driver import OpenStackDriver

    openstack = convert_driver_config(table, OpenStackConfig)
    return lambda context: OpenStackDriver(
        openstack, context.nodes, context.journal, context.get_schema_table
    )
