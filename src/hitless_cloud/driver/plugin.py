"""The entry point of `kind = "builtin"`."""

from hitless.server.config import ServerConfig
from hitless.server.drivers import DriverFactory, convert_driver_config
from hitless_cloud.driver.config import BuiltinConfig
from hitless_cloud.driver.driver import BuiltinDriver


def create_factory(config: ServerConfig) -> DriverFactory:
    builtin = convert_driver_config(config, BuiltinConfig)
    return lambda nodes: BuiltinDriver(builtin, nodes, config.tls)
