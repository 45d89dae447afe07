"""The orchestrator's only source of calendar time. It sleeps and times out on the asyncio loop."""

import time
from typing import Protocol


class Clock(Protocol):
    def get_time(self) -> float:
        """Seconds since the Unix epoch. Used for windows, soaks and display; never for safety."""


class SystemClock:
    def get_time(self) -> float:
        return time.time()
