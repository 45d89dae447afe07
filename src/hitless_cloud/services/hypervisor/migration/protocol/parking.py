"""Stops and continues a guest, by the contract in `hitless.protocol.guest`."""

import asyncio
import contextlib
import os
import signal
import time
from collections.abc import Iterator

from hitless.protocol.guest import ControlKind, encode_control
from hitless_cloud.services.hypervisor.guest import Guest
from hitless_cloud.services.hypervisor.migration.protocol.messages import MigrationError

_THROTTLE_PERIOD_S = 0.05
_VOLUME_TIMEOUT_S = 15.0  # Without any reply of the volume's server.
_MAX_PARK_DURATION_S = 120.0  # For a guest that keeps starting requests.


async def park_guest(guest: Guest) -> None:
    """Return once the guest has parked. The caller sets a timeout."""
    number = int.from_bytes(os.urandom(4))  # An earlier, cancelled request may still be answered.
    guest.control.send(encode_control(ControlKind.PARK, [number]))
    expected = encode_control(ControlKind.PARKED, [number])
    loop = asyncio.get_running_loop()
    while (reply := await loop.sock_recv(guest.control, 64)) != expected:
        if not reply:
            raise ConnectionError(f"guest {guest.spec.guest_id} closed its control socket")
        await asyncio.sleep(0)  # A guest that floods the socket must not stall the others.


def resume_guest(guest: Guest) -> None:
    with contextlib.suppress(OSError):  # The guest has exited, or never reads the socket.
        guest.control.send(encode_control(ControlKind.RESUME))


async def park_after_volume_requests(guest: Guest) -> None:
    """Return once the guest has parked. Raises MigrationError if its volume makes no progress."""
    start_time, parking = time.monotonic(), asyncio.create_task(park_guest(guest))
    try:
        while not parking.done():
            progress_time = max(start_time, guest.volume.client.last_reply_time)
            deadline = min(progress_time + _VOLUME_TIMEOUT_S, start_time + _MAX_PARK_DURATION_S)
            if (now := time.monotonic()) >= deadline:
                detail = f"the guest did not park in {now - start_time:.0f} s"
                raise MigrationError("failed", f"{detail}; its volume may be stalled")
            await asyncio.wait([parking], timeout=deadline - now)
        parking.result()
    finally:
        parking.cancel()


async def wait_for_volume_requests(guest: Guest) -> None:
    """Return once each volume request that the guest has begun is finished. It then runs on.

    Only the guest knows them all: the kernel pins a read's pages before it queues the request.
    """
    try:
        await park_after_volume_requests(guest)
    finally:
        resume_guest(guest)


class Throttle:
    """Stops a guest for `ratio` of every period, within `apply`."""

    def __init__(self, guest: Guest) -> None:
        self.ratio = 0.0
        self._guest = guest
        self._timer: asyncio.TimerHandle | None = None

    @contextlib.contextmanager
    def apply(self) -> Iterator[None]:
        if self.ratio:
            self._set_stopped(True)
        try:
            yield
        finally:
            if self._timer is not None:
                self._timer.cancel()
                self._timer = None
                self._guest.send_signal(signal.SIGCONT)

    def _set_stopped(self, stopped: bool) -> None:
        self._guest.send_signal(signal.SIGSTOP if stopped else signal.SIGCONT)
        delay_s = _THROTTLE_PERIOD_S * (self.ratio if stopped else 1 - self.ratio)
        self._timer = asyncio.get_running_loop().call_later(delay_s, self._set_stopped, not stopped)
