"""Threads for the blocking calls of a pause that leave the guest unchanged.

A cancellation waits for a stream's thread, and the default executor has a queue. With either, one
call that a starved kernel delays would keep a guest paused (journal/design/slow-peers.md).
"""

import asyncio
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import TypeVar

T = TypeVar("T")

# It starts a thread only if none is idle. The limit is far above a host's concurrent migrations.
_executor = ThreadPoolExecutor(256, "detached")


async def run_detached(function: Callable[[], T]) -> T:
    """Call `function` in an idle thread. A cancellation returns at once, and lets it finish."""
    return await asyncio.get_running_loop().run_in_executor(_executor, function)
