"""Delays the actions on a host's servers while its nova-compute restarts.

A disabled service still gets them. Nova's own lock would exempt snapshots and administrators.
"""

import asyncio
import time
from collections.abc import Callable, Collection
from typing import Any, TypeVar

from hitless_openstack.client import Client, RequestRefusedError
from hitless_openstack.config import OpenStackConfig
from hitless_openstack.node import holds
from hitless_openstack.node.programs import CommandError
from hitless_openstack.nova import COMPUTE_BINARY
from hitless_openstack.state import StateStore

T = TypeVar("T")
# A hold precedes the restart by a wait for forwarded requests and one for tasks, of 300 s each.
_PREPARATION_ALLOWANCE_S = 600.0


class ServerHolds:
    def __init__(self, config: OpenStackConfig, client: Client, store: StateStore) -> None:
        self._sockets = config.proxy_sockets
        self._backend = config.nova_api_backend
        self._client = client
        self._store = store
        # The orchestrator releases no hold while a switch has no outcome, as when its node fails.
        self._duration_s = _PREPARATION_ALLOWANCE_S + config.max_restart_s
        self._deadlines: dict[str, dict[str, float]] = {}  # By owner and path. Empty if released.
        self._restore_lock = asyncio.Lock()

    async def hold_servers(self, host: str, server_ids: Collection[str]) -> None:
        await self._confirm_epoch()
        paths = [f"/servers/{server_id}" for server_id in server_ids]
        owner, deadline = f"{host}/{COMPUTE_BINARY}", time.monotonic() + self._duration_s
        async with self._restore_lock:  # A repeated release must not follow the hold.
            self._deadlines.setdefault(owner, {}).update(dict.fromkeys(paths, deadline))
        await self._call_proxies(holds.add_holds, owner, paths, self._duration_s)

    async def restore_holds(self, address: str) -> None:
        """Add this leader's unexpired holds to one HAProxy again. Raises CommandError."""
        async with self._restore_lock:
            for owner, deadlines in list(self._deadlines.items()):
                if (remaining_s := max(deadlines.values(), default=0) - time.monotonic()) > 0:
                    paths = list(deadlines)
                    await asyncio.to_thread(holds.add_holds, [address], owner, paths, remaining_s)

    async def repeat_releases(self, address: str, owners: Collection[str]) -> None:
        """End the holds of those `owners` that this leader has released. Raises CommandError."""
        for owner in owners:
            if self._deadlines.get(owner) == {}:
                await self._confirm_epoch()
                async with self._restore_lock:
                    if not self._deadlines[owner]:
                        await asyncio.to_thread(holds.release_holds, [address], owner)

    async def has_holds(self, host: str) -> bool:
        return await self._call_proxies(holds.has_holds, f"{host}/{COMPUTE_BINARY}")

    async def release_servers(self, host: str) -> None:
        await self._confirm_epoch()
        owner = f"{host}/{COMPUTE_BINARY}"
        async with self._restore_lock:  # A restore in progress must not follow the release.
            self._deadlines[owner] = {}
        await self._call_proxies(holds.release_holds, owner)

    async def list_forwarded_requests(self) -> set[tuple[str, ...]]:
        return await self._call_proxies(holds.list_forwarded_requests, self._backend)

    async def find_problems(self, component_names: Collection[str]) -> list[str]:
        """Only the HAProxy that serves an endpoint can show that its backend has the rule."""
        if not self._sockets:
            return ["[server.driver] needs proxy_sockets: generate driver.toml again"]
        try:
            for address in self._sockets:
                await asyncio.to_thread(holds.run_script_command, address, "show")
            await asyncio.to_thread(holds.list_forwarded_requests, self._sockets, self._backend)
        except CommandError as error:
            return [f"on the hitless server, {error}"]
        services = {"nova-api": "compute", "placement-api": "placement"}
        if "cinder-backup" in component_names:
            services["cinder-api"] = "block_storage"
        return [
            f"the HAProxy backend of {component} needs `http-request lua.hitless_hold if"
            " !METH_GET`, or no request to it can be delayed or fenced"
            for component, service in services.items()
            if not await self._has_hold_rule(service)
        ]

    async def _has_hold_rule(self, service: str) -> bool:
        try:
            await self._client.request(service, "POST", holds.PROBE_PATH)
        except RequestRefusedError:
            return False
        return True

    async def _confirm_epoch(self) -> None:
        async with self._store.edit():  # A superseded leader fails here.
            pass

    async def _call_proxies(self, function: Callable[..., T], *arguments: Any) -> T:
        try:
            return await asyncio.to_thread(function, self._sockets, *arguments)
        except CommandError as error:
            raise ConnectionError(str(error)) from None
