"""The entry point of `kind = "builtin"`."""

from hitless.drivers.discovery import DriverFactory, DriverTable, convert_driver_config
from hitless_cloud.driver.config import BuiltinConfig
from hitless_cloud.driver.driver import BuiltinDriver


def create_factory(table: DriverTable) -> DriverFactory:
    builtin = convert_driver_config(table, BuiltinConfig)
    return lambda context: BuiltinDriver(builtin, context.nodes, context.tls, context.get_bundle)
