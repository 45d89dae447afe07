"""Checks of the capability `hosts`."""

from hitless.drivers.adapter import DriverAdapter
from hitless.drivers.conformance.session import ConformanceError, Session, require, require_equal
from hitless.placement.model import Host

_UNKNOWN_HOST = "conformance-unknown-host"


async def check_list_has_only_changes(session: Session) -> None:
    driver = await session.elect_leader()
    hosts = await driver.list_hosts({})
    require_equal(hosts.get(session.node), await load_host(driver, session.node), "the listed host")
    revisions = {name: host.revision for name, host in hosts.items() if host}
    require_equal(await driver.list_hosts(revisions), {}, "list_hosts of current revisions")
    changes = await driver.list_hosts(revisions | {_UNKNOWN_HOST: 1})
    require_equal(changes, {_UNKNOWN_HOST: None}, "list_hosts with a removed host")
    require_equal(await driver.get_host(_UNKNOWN_HOST), None, "get_host of an unknown host")


async def check_cordon_raises_revision(session: Session) -> None:
    driver, node = await session.elect_leader(), session.node
    before = await load_host(driver, node)
    returned = await driver.cordon(node, "upgrade")
    after = await load_host(driver, node)
    require_equal(after.cordons, ("upgrade",), "Host.cordons")
    require(returned in (None, after), f"cordon returned the outdated host {returned}")
    require(after.revision > before.revision, f"cordon left the revision at {after.revision}")
    changes = await driver.list_hosts({node: before.revision})
    require_equal(changes.get(node), after, "the listed host after its cordon")
    host = await load_host(await session.elect_leader(), node)
    require_equal(host.cordons, ("upgrade",), "the next leader's Host.cordons")


async def check_exchange_matches_guarantees(session: Session) -> None:
    driver, node = await session.elect_leader(), session.node
    if not driver.guarantees.exchanges_cordons:
        return
    require_equal(driver.get_saved_cordons(node), None, "the saved cordons beside an exchange")
    for _ in range(2):
        returned = (await driver.exchange_cordons({}, [node], "upgrade")).get(node)
        host = await load_host(driver, node)
        require_equal(host.cordons, ("upgrade",), "Host.cordons of an added host")
        require(returned in (None, host), f"the exchange returned the outdated host {returned}")
    for _ in range(2):
        await driver.exchange_cordons({node: None}, [], "upgrade")
        require_equal((await load_host(driver, node)).cordons, (), "a released host's cordons")


async def load_host(driver: DriverAdapter, name: str) -> Host:
    if (host := await driver.get_host(name)) is None:
        raise ConformanceError(f"get_host({name!r}) is None")
    return host
