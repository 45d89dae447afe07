"""Checks of the capability `cordon`."""

from hitless.drivers.conformance.session import Session, require, require_error
from hitless.protocol.node_api import StaleEpochError


async def check_cordon_is_idempotent(session: Session) -> None:
    driver, node = await session.elect_leader(), session.node
    await driver.uncordon(node, "upgrade")
    for _ in range(2):
        await driver.cordon(node, "upgrade")
        require(await session.harness.is_cordoned(), f"{node} is in service after cordon")
    await driver.prepare_reboot(node)
    for _ in range(2):
        await driver.uncordon(node, "upgrade")
        require(not await session.harness.is_cordoned(), f"{node} is cordoned after uncordon")


async def check_each_owner_keeps_its_cordon(session: Session) -> None:
    driver, node = await session.elect_leader(), session.node
    await driver.cordon(node, "operator")
    await driver.cordon(node, "upgrade")
    driver = await session.elect_leader()
    await driver.uncordon(node, "upgrade")
    require(await session.harness.is_cordoned(), "uncordon removed another owner's cordon")
    await driver.uncordon(node, "operator")
    require(not await session.harness.is_cordoned(), "a previous leader's cordon stays")


async def check_deposed_leader_cannot_cordon(session: Session) -> None:
    first = await session.elect_leader()
    await session.elect_leader()
    with require_error(StaleEpochError, "cordon of a deposed leader"):
        await first.cordon(session.node, "upgrade")
    require(not await session.harness.is_cordoned(), "a deposed leader cordoned the node")
