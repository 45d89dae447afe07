"""The leaders of one check, and its assertions."""

import contextlib
from collections.abc import Awaitable, Callable, Iterator

from hitless.drivers.adapter import DriverAdapter
from hitless.drivers.conformance.harness import Harness

_MAX_CALL_COUNT = 10_000


class ConformanceError(AssertionError):
    pass


def require(condition: object, message: str) -> None:
    if not condition:
        raise ConformanceError(message)


def require_equal(actual: object, expected: object, subject: str) -> None:
    require(actual == expected, f"{subject} is {actual!r}, expected {expected!r}")


@contextlib.contextmanager
def require_error(error_type: type[Exception], call: str) -> Iterator[None]:
    try:
        yield
    except error_type:
        return
    raise ConformanceError(f"{call} did not raise {error_type.__name__}")


class Session:
    def __init__(self, harness: Harness) -> None:
        self.harness = harness
        self.node = harness.node
        self.bundle = harness.bundle
        self.new_release = harness.bundle.manifest.release
        self._drivers: list[DriverAdapter] = []

    async def create_standby(self) -> DriverAdapter:
        self._drivers.append(
            DriverAdapter(await self.harness.create_driver(len(self._drivers) + 1))
        )
        await self._drivers[-1].warm_up()
        return self._drivers[-1]

    async def elect_leader(self) -> DriverAdapter:
        """Return a new driver, fenced with the next epoch. The first epoch is 1."""
        driver = await self.create_standby()
        await driver.fence(len(self._drivers))
        return driver

    async def run_schema_steps(self, driver: DriverAdapter, phase: str) -> None:
        for step in self.bundle.manifest.schema_steps:
            if step.phase != phase:
                continue
            for _ in range(_MAX_CALL_COUNT):
                if (await driver.advance_schema_step(self.bundle, step)).done:
                    break
            else:
                raise ConformanceError(
                    f"schema step {step.name} is not done after {_MAX_CALL_COUNT} calls"
                )

    async def set_cap(self, driver: DriverAdapter, release: str) -> None:
        for _ in range(_MAX_CALL_COUNT):
            if await driver.set_cap(release) is not False:
                return
        raise ConformanceError(f"set_cap is not done after {_MAX_CALL_COUNT} calls")

    async def prepare_activation(self, driver: DriverAdapter) -> None:
        """Do what precedes `set_cap` in an upgrade."""
        await self.run_schema_steps(driver, "expand")
        await self.harness.upgrade_nodes()
        await self.run_schema_steps(driver, "migrate")

    async def close(self) -> None:
        for driver in self._drivers:
            await driver.close()


Check = Callable[[Session], Awaitable[None]]
