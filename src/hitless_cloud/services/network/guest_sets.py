"""Keeps the sets of `replies.py` true to each address's current guest and rules."""

import asyncio
import contextlib
import socket
import time
from collections.abc import Collection, Mapping
from pathlib import Path

from hitless_cloud.linux.nftables_netlink import NftablesError, NftablesNetlink
from hitless_cloud.services.messages import Port
from hitless_cloud.services.network import replies
from hitless_cloud.services.network.generation import Generation
from hitless_cloud.services.network.names import SHARED_SET, TABLE_ID
from hitless_cloud.services.network.ruleset import TABLE
from hitless_cloud.services.network.saved_flows import SavedFlows

SAVE_INTERVAL_S = 1.0
_SAVE_IDLE_RATIO = 20  # Large sets are saved less often, in at most 5% of the time.
_MIN_DELETED_LIFETIME_MS = 100  # The deletion of a flow that has expired meanwhile would fail.


class GuestSets:
    """`ports` are by address. Only a serving agent may call the methods that remove state."""

    def __init__(self, netlink: NftablesNetlink, runtime_directory: str) -> None:
        self.server_addresses: set[str] = set()
        self._netlink = netlink
        self._saved_flows = SavedFlows(Path(runtime_directory, "network-flows"), netlink)
        self._has_unused_sets = False

    def create_sets(self, generation: Generation, ports: Mapping[str, Port]) -> None:
        """Create the missing sets, restore lost content, and mark the servers."""
        installed_sets = self._netlink.list_sets(TABLE_ID)
        self._has_unused_sets = bool(replies.list_unused_sets(installed_sets, ports))
        if commands := replies.build_set_commands(installed_sets, ports):
            generation.commit_without_audit(commands)
        marked = {
            address
            for address, port in ports.items()
            if replies.is_marked_as_server(self._netlink, address)
            or self._saved_flows.restore(port)
        }
        self.server_addresses = marked | {
            address
            for address, port in ports.items()
            if any(map(replies.covers_ephemeral_port, port.rules))
        }
        if commands := replies.build_marker_commands(self.server_addresses - marked):
            generation.commit_without_audit(commands)
            for address in self.server_addresses - marked:  # Before any rule admits a connection.
                self._saved_flows.save(ports[address])

    def apply_changes(
        self,
        generation: Generation,
        previous_ports: Mapping[str, Port],
        ports: Mapping[str, Port],
        unstarted_addresses: Collection[str],
    ) -> bool:
        """Precedes the rules of `ports`. Return whether it emptied the sets of an address."""
        commands, reassigned = [], set()
        for address, port in ports.items():
            previous = previous_ports.get(address)
            if previous is None or previous.guest_id not in (port.guest_id, ""):
                reassigned.add(address)
            elif previous.rules != port.rules and replies.has_unrecorded_connections(
                self._netlink, address
            ):
                commands += replies.build_closing_commands(previous, port)
        for address in reassigned | (previous_ports.keys() - ports.keys()):
            self._saved_flows.delete(address)
        if reassigned:
            self._delete_shared_flows(reassigned)
        inherited = [key for key in reassigned if replies.has_sets(self._netlink, key)]
        commands += replies.build_complete_commands(unstarted_addresses)
        if commands := replies.build_flush_commands(inherited) + commands:
            installed_sets = self._netlink.list_sets(TABLE_ID)
            generation.commit_without_audit(
                replies.build_set_commands(installed_sets, ports) + commands
            )
        return bool(inherited)

    def delete_unused_sets(
        self, generation: Generation, ports: Mapping[str, Port], *, is_audit: bool
    ) -> None:
        """Another generation may refer to them, so beside one only an audit makes the attempt.

        A failed transaction blocks for an RCU grace period (journal/design/serial-path.md).
        """
        if is_audit or (self._has_unused_sets and not generation.needs_audit()):
            names = replies.list_unused_sets(self._netlink.list_sets(TABLE_ID), ports)
            self._has_unused_sets = False
            if commands := [f"delete set {TABLE} {name}" for name in names]:
                with contextlib.suppress(NftablesError):
                    generation.commit_without_audit(commands)

    def save_flows(self, port: Port) -> None:
        """Save a server's sets, or restore them if another program has emptied them."""
        if port.address in self.server_addresses and not self._saved_flows.save(port):
            with contextlib.suppress(FileNotFoundError):  # `create_sets` follows.
                self._saved_flows.restore(port)

    async def save_flows_throttled(self, port: Port) -> None:
        started_at = time.thread_time()
        self.save_flows(port)
        await asyncio.sleep(_SAVE_IDLE_RATIO * (time.thread_time() - started_at))

    def _delete_shared_flows(self, addresses: Collection[str]) -> None:
        packed_addresses = set(map(socket.inet_aton, addresses))
        flows = self._netlink.list_expiring_keys(TABLE_ID, SHARED_SET, b"", 16)
        keys = [
            key
            for key, lifetime_ms in sorted(flows.items(), key=lambda item: item[1])
            if key[:4] in packed_addresses and lifetime_ms > _MIN_DELETED_LIFETIME_MS
        ]
        self._netlink.delete_keys(TABLE_ID, SHARED_SET, keys)
