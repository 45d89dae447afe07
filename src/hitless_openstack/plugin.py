"""The entry point of `kind = "openstack"`."""

import importlib.util

from hitless.protocol.configuration import ConfigurationError
from hitless.server.config import ServerConfig
from hitless.server.drivers import DriverFactory, convert_driver_config
from hitless_openstack.config import OpenStackConfig


def create_factory(config: ServerConfig) -> DriverFactory:
    if importlib.util.find_spec("openstack") is None:
        raise ConfigurationError("the openstack driver needs the extra hitless[openstack]")
    from hitless_openstack.driver import OpenStackDriver

    openstack = convert_driver_config(config, OpenStackConfig)
    return lambda nodes: OpenStackDriver(openstack, nodes, config.journal)
