"""Background loops of the agents, which must outlast any failure of one iteration."""

import asyncio
import logging
from collections.abc import Awaitable, Callable
from typing import NoReturn

_RETRY_DELAY_S = 0.5
_log = logging.getLogger(__name__)


async def repeat_forever(iteration: Callable[[], Awaitable[None]]) -> NoReturn:
    while True:
        try:
            await iteration()
        except Exception as error:
            _log.warning("%s failed: %r", iteration.__name__, error)
            await asyncio.sleep(_RETRY_DELAY_S)
