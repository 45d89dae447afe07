"""Connects the guests' interfaces in the kernel, and owns the map of their gates.

The programs stay attached and keep forwarding when a hypervisor exits, and the next one finds their
map by its ID. One that cannot use that map holds packets by not reading them, so every gate closes
before it serves (journal/design/kernel-packet-path.md).
"""

import asyncio
import contextlib
import errno
import functools
import logging
import mmap
import os
import socket
from collections.abc import Callable, Mapping
from pathlib import Path
from typing import TypeVar

from hitless.linux.files import write_file
from hitless.protocol.service import DescriptorStore, StoredEntry
from hitless.rpc.channel import close_descriptors
from hitless_cloud.linux import bpf, links
from hitless_cloud.linux.bpf_assembler import assemble_program
from hitless_cloud.linux.namespaces import enter_network_namespace
from hitless_cloud.linux.netlink import Netlink
from hitless_cloud.services.hypervisor import packet_programs as programs
from hitless_cloud.services.hypervisor.gate import GATE_BYTES, GATE_COUNT, Field, Gate
from hitless_cloud.services.hypervisor.launcher import GUEST_INTERFACE
from hitless_cloud.services.hypervisor.messages import get_interface_name
from hitless_cloud.services.hypervisor.priority import start_real_time_executor

T = TypeVar("T")

UNASSIGNED_SLOT = -1  # Its gates are always closed.
_MAP_KEY = "packet-gates"  # In the descriptor store, with `KernelPath.feature` as its metadata.
_NO_EXPIRY = b"\xff" * 8  # The programs of hitless 0.2.1 forward until the time in the first word.
_GUEST_LINK = "link0"
_SPARE_LINKS = "vpspare0", "vpspare1"  # A pair for each host that stays down.
_LOOPBACK_INDEX = 1
_MAP_FILE_NAME = "packet-gates"
_LAYOUT_VERSION = 1  # Of the gates and programs. A successor with another attaches its own.
_MAP_BYTES = GATE_COUNT * GATE_BYTES
_log = logging.getLogger(__name__)


def _get_gate_indexes(slot_index: int) -> tuple[int, int]:
    """Return those of the inbound and the outbound gate."""
    return 2 * slot_index + 3, 2 * slot_index + 4


def _ensure_spare_link(connection: Netlink) -> int:
    """Return the index of an interface of the host that carries no packets."""
    if links.read_link(connection, _SPARE_LINKS[0]) is None:
        with open("/proc/thread-self/ns/net", "rb") as namespace:
            pair = links.build_veth_pair(*_SPARE_LINKS, namespace.fileno())
            connection.execute(pair, tolerated_codes=[errno.EEXIST])
    return socket.if_nametoindex(_SPARE_LINKS[0])


def _add_hooks(connection: Netlink, spare_index: int, *indexes: int) -> None:
    """Call before `_attach`, as a block with filters takes an RCU grace period to bind.

    Errors are ignored: `_attach` adds missing hooks, which only make later qdisc changes slower.
    """
    for index in indexes:
        connection.execute_batch(
            [bpf.build_hooks(index), *bpf.build_offload_removal(index, spare_index)]
        )


def _close_gates(memory: memoryview) -> None:
    for offset in range(GATE_BYTES, len(memory), GATE_BYTES):
        Gate(memory[offset : offset + GATE_BYTES], 0).close()


class KernelPath:
    """Changes nothing that packets use before `start`."""

    def __init__(self, runtime_directory: str) -> None:
        self.feature = b""  # Equal in two hypervisors that have the same map.
        self._map_path = Path(runtime_directory, _MAP_FILE_NAME)
        self._map: int | None = None
        self._programs: dict[programs.ProgramBuilder, int] = {}
        self._executor = start_real_time_executor()
        try:
            self._map = self._open_map()
        except OSError as error:
            _log.warning("eBPF is unavailable, so this process relays every packet: %s", error)
        self._memory = memoryview(mmap.mmap(-1 if self._map is None else self._map, _MAP_BYTES))

    def start(self) -> None:
        """Call whenever this process starts to serve."""
        for gate in self.get_gates(UNASSIGNED_SLOT, "0.0.0.0"):
            gate.close()
        self._memory[: len(_NO_EXPIRY)] = _NO_EXPIRY
        self._executor.submit(write_file, self._map_path, self.feature, sync=False)

    def store_map(self, store: DescriptorStore) -> None:
        """Call before `start`, for the `close_foreign_gates` of a recovery."""
        if self._map is not None:
            store.store(_MAP_KEY, self.feature, [self._map])

    def close_gates(self) -> None:
        """Call before a successor without this map serves. A released path reopens its gate."""
        _close_gates(self._memory)

    def close_foreign_gates(self, stored: Mapping[str, StoredEntry]) -> None:
        """Close the gates of a dead predecessor, if it had another map."""
        if (entry := stored.get(_MAP_KEY)) is not None and entry.metadata != self.feature:
            _close_gates(memoryview(mmap.mmap(entry.descriptors[0], _MAP_BYTES)))

    def close(self) -> None:
        self._executor.submit(self._close_descriptors)
        self._executor.shutdown(wait=False)

    def has_gates(self, slot_index: int) -> bool:
        return self._map is not None and _get_gate_indexes(slot_index)[1] < GATE_COUNT

    def get_gates(self, slot_index: int, address: str) -> list[Gate]:
        """Return the inbound and the outbound gate. Without `has_gates`, no program reads them."""
        owner_index = 0
        with contextlib.suppress(OSError):  # A predecessor has deleted the interface.
            owner_index = socket.if_nametoindex(get_interface_name(address))
        return [
            Gate(self._memory[index * GATE_BYTES :][:GATE_BYTES], owner_index)
            if self.has_gates(slot_index)
            else Gate(memoryview(bytearray(GATE_BYTES)), owner_index)
            for index in _get_gate_indexes(slot_index)
        ]

    async def run_blocking(self, function: Callable[..., T], *descriptors: int) -> T:
        """Call `function`, which waits for the RTNL, in order and with copies of `descriptors`."""
        copies = [os.dup(descriptor) for descriptor in descriptors]
        future = self._executor.submit(function, *copies)
        future.add_done_callback(lambda _: close_descriptors(copies))
        return await asyncio.wrap_future(future)

    def connect_namespace(
        self, slot_index: int, gates: list[Gate], namespace: int, *, is_idle: bool
    ) -> None:
        """Join a process guest's TUNs, whose `gates` are closed. Blocks, and may be repeated.

        `is_idle` states that no packet uses them yet, which makes this much faster.
        """
        (inbound, outbound), tun_index = gates, gates[0].owner_index
        inbound_index, outbound_index = _get_gate_indexes(slot_index)
        name = f"vp{tun_index}"  # Not by address: the pair lasts until the namespace is freed.
        with Netlink() as host:
            pair = links.build_veth_pair(name, _GUEST_LINK, namespace)
            host.execute(pair, tolerated_codes=[errno.EEXIST])
            host_link = socket.if_nametoindex(name)
            _add_hooks(host, _ensure_spare_link(host), host_link, *[tun_index] * is_idle)
            self._attach(host_link, bpf.INGRESS, programs.build_receive, outbound_index)
            host.execute(*links.build_activation(host_link))
            with enter_network_namespace(namespace), Netlink() as guest:
                guest_link, guest_tun = map(socket.if_nametoindex, (_GUEST_LINK, GUEST_INTERFACE))
                if is_idle:  # Each spare has no packets yet, and `guest_link` is still down.
                    _add_hooks(guest, guest_link, guest_tun)
                    _add_hooks(guest, _LOOPBACK_INDEX, guest_link)
                self._attach(guest_link, bpf.INGRESS, programs.build_receive, inbound_index)
                attach = functools.partial(self._attach, guest_tun, is_idle=is_idle)
                attach(bpf.INGRESS, programs.build_count_arrival, inbound_index)
                attach(bpf.EGRESS, programs.build_send, outbound_index)
                guest.execute(*links.build_activation(guest_link))
                links.wait_until_running(guest, guest_link)
            links.wait_until_running(host, host_link)
        self.attach_host_tun(slot_index, tun_index, is_idle=is_idle)
        for gate, link, tun in ((inbound, host_link, guest_tun), (outbound, guest_link, tun_index)):
            gate.words[Field.LINK_INDEX], gate.words[Field.DESTINATION_INDEX] = link, tun

    def attach_tap(self, slot_index: int, tap_index: int) -> None:
        """Keep a TAP's frames from the host's own stack. Blocks, and may be repeated."""
        _, gate_index = _get_gate_indexes(slot_index)
        self._attach(tap_index, bpf.INGRESS, programs.build_receive_tap, gate_index)
        self._attach(tap_index, bpf.EGRESS, programs.build_filter_tap, gate_index)

    def attach_host_tun(self, slot_index: int, tun_index: int, *, is_idle: bool) -> None:
        gate_index, _ = _get_gate_indexes(slot_index)
        self._attach(tun_index, bpf.EGRESS, programs.build_send, gate_index, is_idle=is_idle)

    def close_later(self, descriptor: int) -> None:
        """The last close of a packet socket waits for an RCU grace period."""
        try:
            self._executor.submit(os.close, descriptor)
        except RuntimeError:  # After `close`.
            os.close(descriptor)

    def _attach(
        self,
        index: int,
        parent: int,
        build: programs.ProgramBuilder,
        gate_index: int,
        *,
        is_idle: bool = True,
    ) -> None:
        if build not in self._programs:
            self._programs[build] = bpf.load_classifier(assemble_program(build(self._map or -1)))
        try:
            with Netlink() as connection:
                connection.execute(
                    *[bpf.build_hooks(index)] * is_idle,
                    bpf.build_attachment(index, parent, self._programs[build], gate_index),
                    tolerated_codes=[errno.EEXIST],
                )
        except OSError as error:
            if is_idle or error.errno != errno.EINVAL:
                raise
            statements = programs.build_gate_selection(gate_index) + build(self._map or -1)
            program = bpf.load_classifier(assemble_program(statements))
            try:
                bpf.prepend_program(index, parent, program)
            finally:
                os.close(program)

    def _open_map(self) -> int:
        boot_id = Path("/proc/sys/kernel/random/boot_id").read_text().strip()
        prefix = f"gates/{_LAYOUT_VERSION}/{boot_id}/".encode()  # IDs are unique within a boot.
        try:
            descriptor = bpf.open_map(int(self._map_path.read_bytes().removeprefix(prefix)))
        except (FileNotFoundError, ValueError):
            descriptor = bpf.create_map(_MAP_BYTES)
        self.feature = b"%s%d" % (prefix, bpf.read_map_id(descriptor))
        return descriptor

    def _close_descriptors(self) -> None:
        if self._map is not None:
            close_descriptors([self._map, *self._programs.values()])
