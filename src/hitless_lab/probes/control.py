"""The control probe: UDP echoes over the lab's CPUs and links that pass no part of the cloud.

Its threads outrank every process of the cloud, so only the machine or the network can delay them
(journal/design/control-probe.md).
"""

import contextlib
import gc
import os
import socket
import struct
import threading
import time
from typing import NamedTuple

from hitless.linux.scheduling import set_real_time_priority
from hitless_lab.checker.history import ControlRecord, History, save_history
from hitless_lab.checker.limits import PING_TIMEOUT_S, STALL_THRESHOLD_S
from hitless_lab.description import LabDescription
from hitless_lab.probes.sockets import create_socket, receive_data

LINK_ECHO_PORT = 7012
MIN_INTERVAL_S = 0.02
MAX_RECEIVED_PER_S = 1500  # On one machine, from all the others.
_PRIORITY = 50
_PROBE = struct.Struct("<Id")  # The index of the path, and when the probe was due.


class _Path(NamedTuple):
    address: tuple[str, int]
    record: ControlRecord


def list_target_machines(description: LabDescription) -> list[int]:
    """Every guest's probe passes a network node or the storage node, and no control node."""
    roles = {"network", "storage"}
    if description.machine == 0 or description.get_local_nodes("control"):
        roles.add("control")
    machines = {node.machine for node in description.nodes if node.role in roles}
    return sorted(machines - {description.machine})


def _add_interval(intervals: list[tuple[float, float]], start: float, end: float) -> None:
    if intervals and intervals[-1][0] <= start <= intervals[-1][1]:
        intervals[-1] = (intervals[-1][0], max(intervals[-1][1], end))
    else:
        intervals.append((start, end))


def _serve_echoes(listener: socket.socket, cpus: set[int]) -> None:
    os.sched_setaffinity(0, cpus)
    while True:
        with contextlib.suppress(OSError):  # A machine that is off has no route.
            listener.sendto(*listener.recvfrom(_PROBE.size))


class ControlProber:
    """Probes each CPU of this machine, and its link to each of `list_target_machines`."""

    def __init__(self, description: LabDescription) -> None:
        self._directory = description.directory
        self._interval_s = max(MIN_INTERVAL_S, len(description.machines) / MAX_RECEIVED_PER_S)
        self._socket = create_socket(socket.SOCK_DGRAM)
        self._paths: list[_Path] = []
        self._outstanding: dict[tuple[int, float], None] = {}  # In the order of sending.
        try:
            set_real_time_priority(0, _PRIORITY)
        except PermissionError:  # The cloud could delay the control, which would then share that.
            return
        gc.disable()
        machine, cpus = description.machine, os.sched_getaffinity(0)
        for cpu in sorted(cpus):
            address = self._start_responder(("127.0.0.1", 0), {cpu})
            self._paths.append(_Path(address, ControlRecord(machine, machine, cpu)))
        if description.machine:
            self._start_responder((description.client.addresses["public"], LINK_ECHO_PORT), cpus)
        for target in list_target_machines(description):
            address = (description.get_nodes("client")[target].addresses["public"], LINK_ECHO_PORT)
            self._paths.append(_Path(address, ControlRecord(machine, target)))
        sender = threading.Thread(target=self._send_probes, args=(time.time(),), daemon=True)
        self._start_thread(sender)

    async def save_records(self) -> None:
        """The echoes continue, because other machines may still be probing this one."""
        history = History(control_records=[path.record for path in self._paths])
        save_history(history, self._directory, "control")

    def _start_responder(self, address: tuple[str, int], cpus: set[int]) -> tuple[str, int]:
        listener = create_socket(socket.SOCK_DGRAM)
        listener.setblocking(True)
        listener.bind(address)
        self._start_thread(
            threading.Thread(target=_serve_echoes, args=(listener, cpus), daemon=True)
        )
        return address[0], listener.getsockname()[1]

    def _start_thread(self, thread: threading.Thread) -> None:
        thread.start()
        set_real_time_priority(thread.native_id or 0, _PRIORITY)

    def _send_probes(self, due: float) -> None:
        """A round trip counts from when its probe was due, so a stalled sender shows too."""
        while True:
            next_due = time.time() + self._interval_s  # Before sending, which may stall.
            for index, path in enumerate(self._paths):
                self._outstanding[index, due] = None
                path.record.sent_count += 1
                with contextlib.suppress(OSError):  # Without a route the probe is lost.
                    self._socket.sendto(_PROBE.pack(index, due), path.address)
            due = next_due
            time.sleep(max(0, due - time.time()))
            self._receive_replies()
            self._expire_probes(due - PING_TIMEOUT_S)

    def _receive_replies(self) -> None:
        with contextlib.suppress(BlockingIOError):
            while True:
                data, received = receive_data(self._socket, _PROBE.size)
                index, due = _PROBE.unpack(data)
                self._outstanding.pop((index, due), None)
                if received - due > STALL_THRESHOLD_S:
                    _add_interval(self._paths[index].record.stalls, due, received)

    def _expire_probes(self, deadline: float) -> None:
        while self._outstanding and (key := next(iter(self._outstanding)))[1] < deadline:
            del self._outstanding[key]
            index, due = key
            # Half an interval more, so that consecutive losses form one interval.
            _add_interval(self._paths[index].record.losses, due, due + 1.5 * self._interval_s)
