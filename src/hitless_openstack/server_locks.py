"""Locks a host's servers while its nova-compute restarts.

A disabled service still gets the actions on its servers. A starting nova-compute takes each task
for an interrupted one: it sets a server that is to be rebuilt to ERROR, even if the request is
still in its queue. Nova refuses a tenant's action on a locked server with HTTP 409.
"""

import asyncio

from hitless_openstack.nova import Nova


def _build_reason(host: str) -> str:
    """Nova stores it, so a later leader finds the locks, also of a server that has moved."""
    return f"hitless is restarting the compute service of {host}; retry in a minute"


class ServerLocks:
    def __init__(self, nova: Nova) -> None:
        self._nova = nova

    async def lock_servers(self, host: str, server_ids: set[str]) -> None:
        """A server that is locked already keeps its lock."""
        locked = await self._nova.list_lock_reasons(host=host)
        reason = _build_reason(host)
        await asyncio.gather(
            *(self._nova.lock_server(key, reason) for key in server_ids - locked.keys())
        )

    async def unlock_servers(self, host: str) -> None:
        reasons = await self._nova.list_lock_reasons()
        own_ids = (key for key, reason in reasons.items() if reason == _build_reason(host))
        await asyncio.gather(*map(self._nova.unlock_server, own_ids))
