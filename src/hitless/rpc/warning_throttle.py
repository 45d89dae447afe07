"""Logs the failures of retry loops without flooding the log."""

import logging
import time

REPEAT_INTERVAL_S = 10.0
_MAX_MESSAGE_COUNT = 16  # In one interval.


class WarningThrottle:
    """Logs each distinct message at most once in REPEAT_INTERVAL_S."""

    def __init__(self, log: logging.Logger) -> None:
        self._log = log
        self._messages: set[str] = set()
        self._reset_at = 0.0

    def log_warning(self, message: str) -> None:
        if (now := time.monotonic()) >= self._reset_at:
            self._messages.clear()
            self._reset_at = now + REPEAT_INTERVAL_S
        if message not in self._messages and len(self._messages) < _MAX_MESSAGE_COUNT:
            self._messages.add(message)
            self._log.warning("%s", message)
