"""Has HAProxy refuse a superseded leader's requests, for which Nova has no precondition."""

import asyncio
import contextlib
import logging

from hitless.protocol.node_api import StaleEpochError
from hitless_openstack.config import OpenStackConfig
from hitless_openstack.node import holds
from hitless_openstack.node.programs import CommandError
from hitless_openstack.server_holds import ServerHolds

WATCH_INTERVAL_S = 1.0  # Well within BOOT_HOLD_S of hold-requests.lua.
BACKUP_RENEWAL_S = 10.0
# A takeover often follows the failure of a node with an HAProxy, so neither timeout is an error.
_PROXY_TIMEOUT_S = 2.0
_REQUESTS_TIMEOUT_S = 10.0
_POLL_INTERVAL_S = 0.05
_log = logging.getLogger(__name__)


async def fence_proxies(config: OpenStackConfig, epoch: int) -> int:
    """Return once no request of an earlier epoch can reach nova-api, and none is in progress.

    The result is the latest epoch that any HAProxy knows.
    """
    epochs = [epoch]

    async def list_requests(address: str) -> set[tuple[str, ...]]:
        backend = config.nova_api_backend
        return await asyncio.to_thread(holds.list_forwarded_requests, [address], backend)

    async def fence_proxy(address: str) -> None:
        try:
            async with asyncio.timeout(_PROXY_TIMEOUT_S):
                await asyncio.to_thread(holds.run_script_command, address, "fence", str(epoch))
                min_epoch, _ = await asyncio.to_thread(holds.read_state, address)
            epochs.append(min_epoch)
            async with asyncio.timeout(_REQUESTS_TIMEOUT_S):
                requests = await list_requests(address)
                while requests := requests & await list_requests(address):
                    await asyncio.sleep(_POLL_INTERVAL_S)
        except (CommandError, TimeoutError) as error:
            _log.warning("a request of an earlier leader may pass %s: %r", address, error)

    await asyncio.gather(*map(fence_proxy, config.proxy_sockets))
    return max(epochs)


async def watch_proxy(
    address: str, epoch: int, server_holds: ServerHolds, backup_holders: set[str]
) -> None:
    """Give an HAProxy the fence that it has missed, and the changes that a boot may have lost.

    `backup_holders`, which all watchers share, has each HAProxy in which a node holds the backups.
    """
    while True:
        await asyncio.sleep(WATCH_INTERVAL_S)
        try:
            min_epoch, owners = await asyncio.to_thread(holds.read_state, address)
        except CommandError:
            backup_holders.discard(address)
            continue
        if any("/cinder-" in owner for owner in owners):
            backup_holders.add(address)
        else:
            backup_holders.discard(address)
        with contextlib.suppress(CommandError, ConnectionError, StaleEpochError):
            if min_epoch < epoch:
                await asyncio.to_thread(holds.run_script_command, address, "fence", str(epoch))
            # A copy of the node's hold could follow its release, so the boot's hold is renewed.
            if backup_holders and (owner := holds.BOOT_BACKUPS_OWNER) in owners:
                arguments = ([address], owner, ["/backups"], BACKUP_RENEWAL_S)
                await asyncio.to_thread(holds.add_holds, *arguments)
            if min_epoch <= epoch and holds.BOOT_OWNER in owners:
                await server_holds.restore_holds(address)
                await server_holds.repeat_releases(address, owners)
