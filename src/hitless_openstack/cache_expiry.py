"""Decides when to read again what Nova changes without a trace.

No listing of changes has an archived server or a deleted server group, and a deleted allocation
does not raise its provider's generation.
"""

import math
import time

MAX_IDLE_S = 2.0  # A longer gap between two loads ends a drain's polling, or precedes a command.
MAX_AGE_S = 30.0


class CacheExpiry:
    def __init__(self) -> None:
        self._loaded_at = self._refreshed_at = -math.inf

    def is_expired(self) -> bool:
        now = time.monotonic()
        return now - self._loaded_at > MAX_IDLE_S or now - self._refreshed_at > MAX_AGE_S

    def record_load(self, *, is_refresh: bool) -> None:
        self._loaded_at = time.monotonic()
        if is_refresh:
            self._refreshed_at = self._loaded_at
