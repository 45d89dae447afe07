import asyncio

import pytest

from hitless.rpc.batcher import Batcher
from tests.support.waiting import wait_until


class BlockedRunner:
    def __init__(self):
        self.batches = []
        self.released = asyncio.Event()

    async def run_batch(self, key, items):
        self.batches.append((key, items))
        await self.released.wait()
        if "all fail" in items:
            raise OSError("all fail")
        return [ValueError(item) if item == "one fails" else item.upper() for item in items]


async def start_calls(batcher, *items, key="key"):
    calls = [asyncio.create_task(batcher.submit(key, item)) for item in items]
    await asyncio.sleep(0.01)
    return calls


async def test_items_that_arrive_during_a_batch_share_the_next_one():
    runner = BlockedRunner()
    batcher = Batcher(runner.run_batch)
    calls = await start_calls(batcher, "a")
    await wait_until(lambda: runner.batches)
    calls += await start_calls(batcher, "b", "cancelled", "one fails")
    calls += await start_calls(batcher, "all fail", key="other")
    await wait_until(lambda: len(runner.batches) == 2)
    calls.pop(2).cancel()
    runner.released.set()
    results = await asyncio.gather(*calls, return_exceptions=True)
    assert list(map(repr, results)) == [
        *("'A'", "'B'", "ValueError('one fails')", "OSError('all fail')")
    ]
    assert runner.batches == [("key", ["a"]), ("other", ["all fail"]), ("key", ["b", "one fails"])]


@pytest.mark.parametrize("limit", [{"max_size": 2}, {"max_delay_s": 0.01}, {"concurrency": 2}])
async def test_a_limit_starts_a_batch_beside_a_stalled_one(limit):
    runner = BlockedRunner()
    batcher = Batcher(runner.run_batch, **limit)
    calls = await start_calls(batcher, "a")
    await wait_until(lambda: runner.batches)
    calls += await start_calls(batcher, "b", "c")
    await wait_until(lambda: len(runner.batches) == 2)
    runner.released.set()
    await batcher.wait_until_idle()
    assert await asyncio.gather(*calls) == ["A", "B", "C"]
