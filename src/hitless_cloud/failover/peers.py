"""Follows the other members' statuses. Each arrives on a connection that this process opened."""

import asyncio
import logging
from collections.abc import Callable
from typing import NoReturn

from hitless.rpc.peer import connect_tls
from hitless.rpc.tls import create_context
from hitless_cloud.failover.client import CALL_ERRORS, CALL_TIMEOUT_S, GET_STATUS, decode_status
from hitless_cloud.failover.config import AgentConfig
from hitless_cloud.failover.status import Status

_RECONNECT_INTERVAL_S = 0.1
_log = logging.getLogger(__name__)


class Peers:
    def __init__(self, config: AgentConfig, on_change: Callable[[], None]) -> None:
        self._config = config
        self._on_change = on_change
        self.reachable: dict[str, Status] = {}
        self.unheard_names = config.members.keys() - {config.name}
        self.greatest_epoch = 0

    async def watch(self, name: str) -> NoReturn:
        previous_failure = ""
        while True:
            try:
                await self._receive_statuses(name)
            except CALL_ERRORS as error:
                if self.reachable.pop(name, None) or str(error) != previous_failure:
                    _log.warning("%s is unreachable: %s", name, error)
                    self._on_change()
                previous_failure = str(error)
            await asyncio.sleep(_RECONNECT_INTERVAL_S)

    async def _receive_statuses(self, name: str) -> NoReturn:
        address = self._config.get_agent_addresses()[name]
        context = create_context(self._config.tls, server_side=False)
        peer = await connect_tls(address, name, context, CALL_TIMEOUT_S)
        try:
            body = b""
            while True:
                body = await peer.call(GET_STATUS, body, timeout_s=CALL_TIMEOUT_S)
                status = decode_status(body)
                if (status.name, list(status.members)) != (name, sorted(self._config.members)):
                    raise OSError(f"it has name={status.name} and members={status.members}")
                self.greatest_epoch = max(self.greatest_epoch, status.epoch)
                self.unheard_names.discard(name)
                if self.reachable.get(name) != status:
                    self.reachable[name] = status
                    self._on_change()
        finally:
            peer.close()
