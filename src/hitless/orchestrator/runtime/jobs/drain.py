"""Migrates guests outside the plan, with a drain planner of its own."""

import asyncio
import contextlib
from collections.abc import AsyncIterator, Callable

from hitless.orchestrator.driver import BlockedError, Blocker
from hitless.orchestrator.model.cordons import OPERATOR_OWNER
from hitless.orchestrator.model.drain_protocol import DrainPlanner
from hitless.orchestrator.model.errors import RefusedError
from hitless.orchestrator.runtime.calls import call_with_retry
from hitless.orchestrator.runtime.command_guards import Observed, require_no_later_opposite
from hitless.orchestrator.runtime.drain_support import DrainSupport
from hitless.orchestrator.runtime.environment import Environment

_MAX_ATTEMPT_COUNT = 10


async def drain_host(environment: Environment, host: str, observed: Observed) -> None:
    """Return once `host` is empty and cordoned. A `host uncordon` after `observed` ends it."""
    driver, state = environment.driver, environment.recorder.state

    def require_command() -> None:
        require_no_later_opposite(state, "host drain", host, observed)

    await environment.recorder.commit()
    try:
        require_command()
        await driver.cordon(host, OPERATOR_OWNER)
        await empty_host(environment, host, OPERATOR_OWNER, require_command)
        described = await call_with_retry(lambda: driver.get_host(host))
        require_command()
    finally:
        # The drain's cordon may have arrived after the effect of that command.
        sequences = state.command_sequences
        cordon_sequence = max(observed.sequence, sequences.get(("host cordon", host), 0))
        if sequences.get(("host uncordon", host), 0) > cordon_sequence:
            await call_with_retry(lambda: driver.uncordon(host, OPERATOR_OWNER), host)
    if described and OPERATOR_OWNER not in described.cordons:
        raise RefusedError(f"{host} was uncordoned during its drain; see `hitless host list`")


async def empty_host(
    environment: Environment,
    host: str,
    cordon_owner: str,
    require_command: Callable[[], None] = lambda: None,
) -> None:
    """Return once the cordoned `host` has no guest, or raise. It leaves no reservation."""
    support = DrainSupport(environment, None, cordon_owner, require_command=require_command)
    async with _run_planner(support.planner) as planner:
        try:
            await _drain(planner, host)
        except Exception:
            await call_with_retry(lambda: planner.release(host))
            support.require_no_lost_guest()  # A cancellation may have lost one.
            raise
        await call_with_retry(lambda: planner.release(host))  # Of guests that have stopped.
        support.require_no_lost_guest()


async def rebalance_hosts(environment: Environment) -> None:
    async def rebalance() -> None:  # A new planner releases what a failed attempt has reserved.
        support = DrainSupport(environment, None)
        await support.planner.cancel_orphans()
        async with _run_planner(support.planner) as planner:
            await planner.rebalance()
        support.require_no_lost_guest()

    await environment.recorder.commit()
    await call_with_retry(rebalance)


async def clean_up_migrations(environment: Environment, lost_guests: list[Blocker]) -> None:
    """Journal the end of a previous leader's migrations, and release its reservations.

    Appends a blocker to `lost_guests` for each guest that one of them has lost.
    """
    support = DrainSupport(environment, None)
    try:
        await support.planner.cancel_orphans()
    finally:
        lost_guests += support.lost_guests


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
