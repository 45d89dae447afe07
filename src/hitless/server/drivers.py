"""What a server calls on a driver."""

from typing import Protocol

from hitless.orchestrator.driver import Driver


class ClosableDriver(Driver, Protocol):
    async def measure_api_latency(self) -> float | None:
        """Time one request to the cloud's API, in seconds. Return None if it fails.

        Raises NotImplementedError if the driver knows no API.
        """

    async def warm_up(self) -> None:
        """Open what `fence` needs, with no effect. A standby server repeats this call."""

    async def close(self) -> None: ...
