"""Creates the driver that `[server.driver]` selects."""

from collections.abc import Callable
from importlib.metadata import entry_points
from typing import Protocol, TypeVar

import msgspec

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
    drivers = entry_points(group="hitless.drivers")
    if not isinstance(kind := config.driver.get("kind"), str) or kind not in drivers.names:
        raise ConfigurationError(
            f"server.driver.kind={kind!r} is not one of {sorted(drivers.names)}"
        )
    factory: DriverFactory = drivers[kind].load()(config)
    return factory


def convert_driver_config(config: ServerConfig, config_type: type[T]) -> T:
    try:
        return msgspec.convert(config.driver, config_type)
    except msgspec.ValidationError as error:
        raise ConfigurationError(f"server.driver: {error}") from None
