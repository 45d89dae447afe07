"""systemd's readiness and watchdog notifications, as in sd_notify(3)."""

import asyncio
import contextlib
import os
import socket
from typing import NoReturn


async def notify_ready() -> NoReturn:
    """Report readiness, then keep the watchdog satisfied for as long as the event loop runs."""
    address = os.environ.pop("NOTIFY_SOCKET", "")
    interval_s = int(os.environ.pop("WATCHDOG_USEC", "0")) / 4e6 or 86400
    message = b"READY=1"
    with socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as connection:
        connection.setblocking(False)
        while True:
            if address:
                with contextlib.suppress(OSError):
                    connection.sendto(message, "\0" + address[1:] if address[0] == "@" else address)
            message = b"WATCHDOG=1"
            await asyncio.sleep(interval_s)
