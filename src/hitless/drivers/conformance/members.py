"""Checks of the capability `members`."""

from hitless.drivers.conformance.session import Session, require, require_equal, require_error
from hitless.orchestrator.driver import BlockedError


async def check_members_report_their_release(session: Session) -> None:
    driver = await session.elect_leader()
    old = (await driver.get_version()).contracted
    members = await driver.list_members()
    require(any(item.node == session.node for item in members), f"{session.node} has no member")
    require_equal({item.release for item in members}, {old}, "the set of members' releases")
    require_equal(await driver.list_members(unreachable_only=True), [], "the unreachable members")
    await session.prepare_activation(driver)
    releases = {item.release for item in await driver.list_members()}
    require_equal(releases, {session.new_release}, "the set of upgraded members' releases")


async def check_stopped_member_stays_registered(session: Session) -> None:
    await (await session.elect_leader()).list_members()
    await session.harness.stop_node()
    driver = await session.elect_leader()
    old = (await driver.get_version()).contracted
    for unreachable_only in (False, True):
        members = await driver.list_members(unreachable_only=unreachable_only)
        stopped = {(item.node, item.release) for item in members if not item.reachable}
        subject = f"the stopped members in list_members({unreachable_only=})"
        require_equal(stopped, {(session.node, old)}, subject)


async def check_old_member_blocks_activation(session: Session) -> None:
    driver = await session.elect_leader()
    initial = await driver.get_version()
    await session.run_schema_steps(driver, "expand")
    with require_error(BlockedError, "set_cap while members run the old release"):
        await driver.set_cap(session.new_release)
    require_equal(await driver.get_version(), initial, "the version after a refused set_cap")


async def check_stopped_old_member_blocks_activation(session: Session) -> None:
    driver = await session.elect_leader()
    initial = await driver.get_version()
    await session.harness.stop_node()
    await session.prepare_activation(driver)
    with require_error(BlockedError, "set_cap while a stopped member has the old release"):
        await driver.set_cap(session.new_release)
    require_equal(await driver.get_version(), initial, "the version after a refused set_cap")
