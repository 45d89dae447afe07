import asyncio
import inspect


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
