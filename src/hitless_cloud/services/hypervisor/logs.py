"""Keeps a stalled disk or journal from blocking the threads that guests wait for."""

import concurrent.futures
import logging
import threading

from hitless_cloud.services.hypervisor.priority import start_real_time_executor

_MAX_PENDING_COUNT = 1000  # Further records are dropped.
_ERROR_TIMEOUT_S = 0.02  # An exit may follow an error at once.


class _BackgroundHandler(logging.Handler):
    def __init__(self, target: logging.Handler) -> None:
        super().__init__()
        self._target = target
        self._executor = start_real_time_executor()
        self._capacity = threading.Semaphore(_MAX_PENDING_COUNT)

    def emit(self, record: logging.LogRecord) -> None:
        if self._capacity.acquire(blocking=False):
            future = self._executor.submit(self._target.handle, record)
            future.add_done_callback(lambda _: self._capacity.release())
            if record.levelno >= logging.ERROR:
                concurrent.futures.wait([future], timeout=_ERROR_TIMEOUT_S)


def move_logging_to_thread() -> None:
    root = logging.getLogger()
    root.handlers = [_BackgroundHandler(handler) for handler in root.handlers]
