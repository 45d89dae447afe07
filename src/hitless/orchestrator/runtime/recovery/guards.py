"""Proxies of the driver and the node agents, which save the headers before each effect."""

import functools
from collections.abc import Awaitable, Callable, Mapping, Sequence
from typing import Any, TypeVar

from hitless.orchestrator.driver import CloudVersion, Driver, Move
from hitless.orchestrator.runtime.recovery.exchange import HeaderExchange
from hitless.placement.model import Host
from hitless.protocol.node_api import NodeApi

T = TypeVar("T")
_NODE_STEPS = ("switch", "replace_bundle", "run_reboot_action", "reboot", "run_command")
_FLEET_STEPS = ("set_cap", "commit_contract", "advance_schema_step", "undo_schema_step")
PrepareEffect = Callable[[str | None], Awaitable[None]]  # Takes the affected node, if there is one.


class GuardedNodes:
    def __init__(self, nodes: NodeApi, prepare_effect: PrepareEffect) -> None:
        self._nodes = nodes
        self._prepare_effect = prepare_effect

    def __getattr__(self, name: str) -> Any:
        if name in _NODE_STEPS:
            return functools.partial(self._run_step, name)
        return getattr(self._nodes, name)

    async def _run_step(self, method: str, node: str, *arguments: Any, **keywords: Any) -> Any:
        await self._prepare_effect(node)
        return await getattr(self._nodes, method)(node, *arguments, **keywords)


class GuardedDriver:
    def __init__(
        self,
        driver: Driver,
        prepare_effect: PrepareEffect,
        get_version: Callable[[], Awaitable[CloudVersion]],
        exchange: HeaderExchange,
    ) -> None:
        self.get_version = get_version
        self._driver = driver
        self._prepare_effect = prepare_effect
        self._exchange = exchange

    def __getattr__(self, name: str) -> Any:
        if name in _FLEET_STEPS:
            return functools.partial(self._run_step, name)
        return getattr(self._driver, name)

    async def list_hosts(self, known_revisions: Mapping[str, int]) -> dict[str, Host | None]:
        await self._exchange.read_returned_nodes()
        return await self._driver.list_hosts(known_revisions)

    async def cordon(self, node: str, owner: str) -> Host | None:
        return await self._change_cordon(node, owner, lambda: self._driver.cordon(node, owner))

    async def uncordon(self, node: str, owner: str, *, preferred: bool | None = None) -> None:
        uncordon = functools.partial(self._driver.uncordon, node, owner, preferred=preferred)
        await self._change_cordon(node, None, uncordon)

    async def reserve(self, moves: Sequence[Move], *, cordon: str | None, owner: str) -> bool:
        reserve = functools.partial(self._driver.reserve, moves, cordon=cordon, owner=owner)
        return await (reserve() if cordon is None else self._change_cordon(cordon, owner, reserve))

    async def _run_step(self, method: str, *arguments: Any) -> Any:
        await self._prepare_effect(None)
        return await getattr(self._driver, method)(*arguments)

    async def _change_cordon(
        self, node: str, added_owner: str | None, change: Callable[[], Awaitable[T]]
    ) -> T:
        """The header has an owner for as long as the node may be out of service for it."""
        if self._driver.get_saved_cordons(node) is None:
            return await change()
        async with self._exchange.track_cordon(node, added_owner):
            return await change()
