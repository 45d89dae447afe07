"""Checks of the capability `schema`."""

from hitless.drivers.adapter import DriverAdapter
from hitless.drivers.conformance.session import Session, require, require_equal


async def check_step_is_applied_once(session: Session) -> None:
    for _ in range(2):
        await session.run_schema_steps(await session.elect_leader(), "expand")
        require_equal(await session.harness.count_expansions(), 1, "the count of expansions")


async def check_undo_accepts_step_that_never_ran(session: Session) -> None:
    await _undo_steps(session, await session.elect_leader())
    require_equal(await session.harness.count_expansions(), 0, "the count of expansions")


async def check_undone_step_is_applied_again(session: Session) -> None:
    """An undo may keep the change, but no record of a step may outlive the step's effect."""
    await session.run_schema_steps(await session.elect_leader(), "expand")
    for _ in range(2):
        await _undo_steps(session, await session.elect_leader())
    await session.run_schema_steps(await session.elect_leader(), "expand")
    require(await session.harness.count_expansions(), "an undone step is done without its effect")


async def _undo_steps(session: Session, driver: DriverAdapter) -> None:
    for phase in ("migrate", "expand"):
        for step in reversed(session.bundle.manifest.schema_steps):
            if step.phase == phase:
                await driver.undo_schema_step(session.bundle, step)
