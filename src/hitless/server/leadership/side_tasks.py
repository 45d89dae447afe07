"""Runs the work that a server can lead without, such as notifications and charts."""

import asyncio
import logging
from collections.abc import Awaitable, Callable
from typing import NoReturn

_RESTART_DELAY_S = 5.0
_log = logging.getLogger(__name__)


async def run_side_task(run: Callable[[], Awaitable[object]]) -> NoReturn:
    """Restart `run` after an exception, which would otherwise end each leader in turn."""
    while True:
        try:
            await run()
        except Exception:
            _log.exception("%s failed, and restarts in %g s", run.__qualname__, _RESTART_DELAY_S)
        await asyncio.sleep(_RESTART_DELAY_S)
