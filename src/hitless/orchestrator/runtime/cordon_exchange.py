"""Removes the cordon of one host in the transaction that cordons the next.

That transaction runs beside the journal's commit of both records, so a crash can leave a cordon
on a host that is not in maintenance. Each run removes those before it cordons a host
(journal/design/serial-path.md).
"""

import asyncio
import logging
from typing import NoReturn

from hitless.orchestrator.driver import BlockedError
from hitless.orchestrator.model.cordons import UPGRADE_OWNER
from hitless.orchestrator.runtime.environment import Environment
from hitless.orchestrator.runtime.survey import list_hosts
from hitless.placement.model import Host
from hitless.protocol.node_api import StaleEpochError
from hitless.rpc.batcher import Batcher

_MAX_RELEASE_DELAY_S = 0.02  # For a next host, whose cordon would share the transaction.
_RETRY_INTERVAL_S = 1.0
_log = logging.getLogger(__name__)


class CordonExchange:
    """Lasts for one run. It has no effect unless the driver guarantees `exchanges_cordons`."""

    def __init__(self, environment: Environment) -> None:
        self.is_enabled = environment.driver.guarantees.exchanges_cordons
        self._environment = environment
        self._released: dict[str, bool | None] = {}  # The preference of each host.
        self._has_released = asyncio.Event()
        self._is_listing_due = self.is_enabled
        self._batcher = Batcher(self._exchange_cordons)

    def release_host(self, host: str, preferred: bool | None) -> None:
        """Remove the cordon soon, and no later than another host gets one."""
        self._released[host] = preferred
        self._has_released.set()

    async def cordon_host(self, host: str) -> Host | None:
        return await self._batcher.submit(None, host)

    async def flush_releases(self) -> None:
        """Return once only the hosts in maintenance have the operation's cordon."""
        if self._released or self._is_listing_due:
            await self._batcher.submit(None, None)

    async def run(self) -> NoReturn:
        """Run until cancelled. A survey repeats a failed flush, and reports its cause."""
        try:
            while True:
                try:
                    await self.flush_releases()
                except StaleEpochError:
                    raise
                except Exception as error:
                    if not isinstance(error, ConnectionError | BlockedError):
                        _log.exception("the removal of the cordons of %s failed", [*self._released])
                    await asyncio.sleep(_RETRY_INTERVAL_S)
                else:
                    await self._wait_for_late_release()
        finally:
            await self._batcher.cancel_batches()

    async def _wait_for_late_release(self) -> None:
        if self._is_listing_due:
            await asyncio.sleep(_RETRY_INTERVAL_S)
            return
        while True:
            if not self._released:
                self._has_released.clear()
                await self._has_released.wait()
            waiting = set(self._released)
            await asyncio.sleep(_MAX_RELEASE_DELAY_S)
            if not waiting.isdisjoint(self._released):
                return

    async def _exchange_cordons(self, _: None, hosts: list[str | None]) -> list[Host | None]:
        environment, state = self._environment, self._environment.recorder.state
        # The cordon of a restored journal's lost maintenance ends only after the recovery's checks.
        if self._is_listing_due and not state.is_restored:
            for name, host in (await list_hosts(environment)).items():
                if UPGRADE_OWNER in host.cordons and name not in state.maintenances:
                    self._released.setdefault(name, None)
            self._is_listing_due = False
        added = [name for name in hosts if name]
        for name in added:
            self._released.pop(name, None)
        released, cordoned = dict(self._released), dict[str, Host]()
        if released or added:
            exchange = environment.driver.exchange_cordons
            cordoned = await exchange(released, added, UPGRADE_OWNER)
        for name in released:
            del self._released[name]
        return [cordoned.get(name or "") for name in hosts]
