"""Checks of what every driver implements."""

from hitless.drivers.conformance.session import Session, require, require_equal, require_error
from hitless.orchestrator.driver import BlockedError, CloudVersion
from hitless.protocol.node_api import StaleEpochError


async def check_healthy_cloud(session: Session) -> None:
    driver = await session.elect_leader()
    names = [node.name for node in await driver.list_nodes()]
    require_equal(names.count(session.node), 1, f"the count of {session.node} in list_nodes")
    version = await driver.get_version()
    old = version.contracted
    require(old in session.bundle.manifest.upgrades_from, f"bundle does not upgrade from {old!r}")
    require_equal(version, CloudVersion(old, old, old), "the initial version")
    require_equal(await driver.find_release_problems(session.bundle), [], "find_release_problems")
    baseline = await driver.record_baseline(session.node)
    require_equal(await driver.check_node(session.node, baseline), [], "check_node")
    require_equal(await driver.check_cloud(), [], "check_cloud")


async def check_stopped_node_fails_its_check(session: Session) -> None:
    driver = await session.elect_leader()
    baseline = await driver.record_baseline(session.node)
    await session.harness.stop_node()
    try:
        blockers = await driver.check_node(session.node, baseline)
    except (BlockedError, ConnectionError):
        return
    require(blockers, f"check_node passes the stopped node {session.node}")


async def check_fence(session: Session) -> None:
    first = await session.elect_leader()
    await first.fence(1)
    await session.elect_leader()
    with require_error(StaleEpochError, "fence(1) after fence(2)"):
        await first.fence(1)


async def check_standby_has_no_effect(session: Session) -> None:
    leader = await session.elect_leader()
    await session.prepare_activation(leader)
    await session.create_standby()
    try:
        await session.set_cap(leader, session.new_release)
    except StaleEpochError:
        require(False, "a driver that has not called fence deposed the leader")


async def check_deposed_leader_cannot_change_version(session: Session) -> None:
    first = await session.elect_leader()
    await session.prepare_activation(first)
    second = await session.elect_leader()
    version = await second.get_version()
    with require_error(StaleEpochError, "set_cap of a deposed leader"):
        await session.set_cap(first, session.new_release)
    require_equal(await second.get_version(), version, "the version after a refused set_cap")
    await session.set_cap(second, session.new_release)
    third = await session.elect_leader()
    with require_error(StaleEpochError, "commit_contract of a deposed leader"):
        await second.commit_contract(session.bundle)
    require_equal((await third.get_version()).contracted, version.contracted, "contracted")


async def check_activation_is_durable_and_idempotent(session: Session) -> None:
    driver, new = await session.elect_leader(), session.new_release
    expected = CloudVersion(new, new, (await driver.get_version()).contracted)
    await session.prepare_activation(driver)
    for _ in range(2):
        await session.set_cap(driver, new)
        require_equal(await driver.get_version(), expected, "the version after set_cap")
        driver = await session.elect_leader()
        require_equal(await driver.get_version(), expected, "the next leader's version")


async def check_rollback_matches_guarantees(session: Session) -> None:
    driver = await session.elect_leader()
    initial = await driver.get_version()
    await session.set_cap(driver, initial.cap)  # Every rollback calls it, also before activation.
    await session.prepare_activation(driver)
    await session.set_cap(driver, session.new_release)
    if not driver.guarantees.rollback_after_activation:
        with require_error(BlockedError, "set_cap to the old release after activation"):
            await session.set_cap(driver, initial.cap)
        return
    try:
        await session.set_cap(driver, initial.cap)
    except BlockedError as error:
        require(False, f"rollback_after_activation is declared, but set_cap raised: {error}")
    require_equal(await driver.get_version(), initial, "the version after a rollback")


async def check_contract_needs_activation(session: Session) -> None:
    driver = await session.elect_leader()
    initial = await driver.get_version()
    await session.prepare_activation(driver)
    with require_error(BlockedError, "commit_contract before set_cap"):
        await driver.commit_contract(session.bundle)
    require_equal(await driver.get_version(), initial, "the version after a refused contract")


async def check_contract_ends_rollback(session: Session) -> None:
    driver, new = await session.elect_leader(), session.new_release
    old = (await driver.get_version()).contracted
    await session.prepare_activation(driver)
    await session.set_cap(driver, new)
    for _ in range(2):
        await driver.commit_contract(session.bundle)
        await session.run_schema_steps(driver, "contract")
        driver = await session.elect_leader()
        require_equal(await driver.get_version(), CloudVersion(new, new, new), "the version")
    with require_error(BlockedError, "set_cap to the old release after commit_contract"):
        await session.set_cap(driver, old)
