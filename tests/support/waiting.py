import asyncio
import inspect
import time


async def wait_until(condition, timeout_s=30):
    """Return the first true result of `condition`, which may be a coroutine function."""
    async with asyncio.timeout(timeout_s):
        while True:
            result = condition()
            if inspect.isawaitable(result):
                result = await result
            if result:
                return result
            await asyncio.sleep(0.02)


def block_until(condition, timeout_s=20):
    """The blocking form of `wait_until`, for tests without an event loop."""
    deadline = time.monotonic() + timeout_s
    while not (result := condition()):
        assert time.monotonic() < deadline, f"the condition is still false after {timeout_s} s"
        time.sleep(0.02)
    return result
