"""Creates the driver that `[server.driver]` selects."""

import importlib.util
from collections.abc import Callable
from typing import Protocol, TypeVar

import msgspec

from hitless.drivers.builtin.config import BuiltinConfig
from hitless.drivers.builtin.driver import BuiltinDriver
from hitless.drivers.openstack.config import OpenStackConfig
from hitless.orchestrator.driver import Driver
from hitless.protocol.configuration import ConfigurationError
from hitless.protocol.node_api import NodeApi
from hitless.server.config import ServerConfig

T = TypeVar("T")


class ClosableDriver(Driver, Protocol):
    async def measure_api_latency(self) -> float | None:
        """Time one request to the cloud's API, in seconds. Return None if it fails."""

    async def warm_up(self) -> None:
        """Open what `fence` needs, with no effect. A standby server repeats this call."""

    async def close(self) -> None: ...


DriverFactory = Callable[[NodeApi], ClosableDriver]


def load_driver_factory(config: ServerConfig) -> DriverFactory:
    """Validate the driver's configuration now; each leader's term creates its own driver."""
    kind = config.driver.get("kind")
    if kind == "builtin":
        builtin = _convert_config(config, BuiltinConfig)
        return lambda nodes: BuiltinDriver(builtin, nodes, config.tls)
    if kind == "openstack":
        if importlib.util.find_spec("openstack") is None:
            raise ConfigurationError("the openstack driver needs the extra hitless[openstack]")
        from hitless.drivers.openstack.driver import OpenStackDriver

        openstack = _convert_config(config, OpenStackConfig)
        return lambda nodes: OpenStackDriver(openstack, nodes, config.journal)
    raise ConfigurationError(f"server.driver.kind={kind!r} is not one of ['builtin', 'openstack']")


def _convert_config(config: ServerConfig, config_type: type[T]) -> T:
    try:
        return msgspec.convert(config.driver, config_type)
    except msgspec.ValidationError as error:
        raise ConfigurationError(f"server.driver: {error}") from None
