"""Migrates guests outside the plan, with a drain planner of its own."""

import asyncio
import contextlib
from collections.abc import AsyncIterator

from hitless.orchestrator.driver import BlockedError, Blocker
from hitless.orchestrator.model.drain_protocol import DrainPlanner
from hitless.orchestrator.runtime.calls import call_with_retry
from hitless.orchestrator.runtime.drain_support import DrainSupport
from hitless.orchestrator.runtime.environment import Environment

_MAX_ATTEMPT_COUNT = 10


async def empty_host(environment: Environment, host: str, cordon_owner: str) -> None:
    """Return once the cordoned `host` has no guest, or release its reservations and raise."""
    async with _run_planner(DrainSupport(environment, None, cordon_owner).planner) as planner:
        try:
            await _drain(planner, host)
        except Exception:
            await call_with_retry(lambda: planner.release(host))
            raise


async def rebalance_hosts(environment: Environment) -> None:
    async def rebalance() -> None:  # A new planner releases what a failed attempt has reserved.
        planner = DrainSupport(environment, None).planner
        await planner.cancel_orphans()
        async with _run_planner(planner):
            await planner.rebalance()

    await environment.recorder.commit()
    await call_with_retry(rebalance)


async def clean_up_migrations(environment: Environment) -> None:
    """Journal the end of a previous leader's migrations, and release its reservations."""
    await DrainSupport(environment, None).planner.cancel_orphans()


@contextlib.asynccontextmanager
async def _run_planner(planner: DrainPlanner) -> AsyncIterator[DrainPlanner]:
    following = asyncio.create_task(planner.run())
    try:
        yield planner
    finally:
        following.cancel()
        await asyncio.gather(following, return_exceptions=True)


async def _drain(planner: DrainPlanner, host: str) -> None:
    for _ in range(_MAX_ATTEMPT_COUNT):
        if await call_with_retry(lambda: planner.drain(host, "all_guests"), host):
            return
        await asyncio.sleep(0.2)
    await call_with_retry(lambda: planner.select_host({host: "all_guests"}, ()))  # Names why.
    raise BlockedError(Blocker("insufficient_capacity", host, "its guests have no destination"))
