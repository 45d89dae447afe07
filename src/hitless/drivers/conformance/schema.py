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


async def check_corrected_release_does_not_repeat_step(session: Session) -> None:
    for bundle in (session.bundle, session.harness.create_corrected_bundle()):
        session.bundle = bundle
        await session.run_schema_steps(await session.elect_leader(), "expand")
        require_equal(await session.harness.count_expansions(), 1, "the count of expansions")


async def check_corrected_release_undoes_step(session: Session) -> None:
    """Its rollback has the effect of the original's, also before it has reached the step."""
    original, driver = session.bundle, await session.elect_leader()
    counts = []
    for undone in (original, session.harness.create_corrected_bundle()):
        session.bundle = original
        await session.run_schema_steps(driver, "expand")
        count = await session.harness.count_expansions()
        session.bundle = undone
        await _undo_steps(session, driver)
        counts.append(count - await session.harness.count_expansions())
    require_equal(counts[1], counts[0], "the count of expansions that the correction has undone")


async def check_step_is_applied_after_undone_correction(session: Session) -> None:
    original, driver = session.bundle, await session.elect_leader()
    await session.run_schema_steps(driver, "expand")
    session.bundle = session.harness.create_corrected_bundle()
    await session.run_schema_steps(driver, "expand")
    count = await session.harness.count_expansions()
    await _undo_steps(session, driver)
    session.bundle = original
    await session.run_schema_steps(await session.elect_leader(), "expand")
    has_effect = await session.harness.count_expansions() >= count
    require(has_effect, "an undone step is done without its effect")


async def check_step_without_undo_is_not_repeated(session: Session) -> None:
    if (bundle := session.harness.create_bundle_without_undo()) is None:
        return
    session.bundle = bundle
    for _ in range(3):
        await session.run_schema_steps(await session.elect_leader(), "expand")
        require_equal(await session.harness.count_expansions(), 1, "the count of expansions")
        await _undo_steps(session, await session.elect_leader())


async def check_migrate_follows_last_old_writer(session: Session) -> None:
    """A node joins late, loses its disk, or is restored by a rollback that an upgrade replaces."""
    await session.prepare_activation(await session.elect_leader())
    for change in (session.harness.write_old_row, session.harness.upgrade_nodes):
        await change()
        await (await session.elect_leader()).list_members()
    await session.run_schema_steps(await session.elect_leader(), "migrate")
    require_equal(await session.harness.count_old_rows(), 0, "the count of unconverted rows")


async def _undo_steps(session: Session, driver: DriverAdapter) -> None:
    for phase in ("migrate", "expand"):
        for step in reversed(session.bundle.manifest.schema_steps):
            if step.phase == phase:
                await driver.undo_schema_step(session.bundle, step)
