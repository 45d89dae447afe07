"""Guests' exits count against a release only in the gate of their host's maintenance."""

import msgspec
import pytest

HOSTS = ["host-0", "host-1", "host-2"]


@pytest.fixture
async def guest_ids(cloud):
    return {name: await cloud.run_server(await cloud.add_node(name)) for name in HOSTS}


async def list_excused_hosts(driver, guest_ids):
    """Each host's guest answered for the baseline, and has exited."""
    hosts = []
    for host, guest_id in guest_ids.items():
        baseline = msgspec.json.encode([(guest_id, "192.0.2.1", 1)])
        if await driver._gate.list_excused_guests(host, baseline, [guest_id], []):
            hosts.append(host)
    return hosts


@pytest.mark.parametrize(
    ("owner", "is_uncordoned", "is_leader_new", "expected_hosts"),
    [
        ("upgrade", False, False, HOSTS[:2]),
        ("upgrade", False, True, HOSTS[:2]),
        ("job", True, False, HOSTS[:2]),  # `node switch`, and then `node check`.
        ("upgrade", True, True, HOSTS),  # A wave's check.
        ("operator", False, True, HOSTS),
    ],
)
async def test_exits_on_three_hosts_count_only_in_a_maintenance(
    create_driver, guest_ids, owner, is_uncordoned, is_leader_new, expected_hosts
):
    driver = await create_driver(1)
    for host in HOSTS:
        await driver.cordon(host, owner)
        if is_uncordoned:
            await driver.uncordon(host, owner)
    if is_leader_new:
        driver = await create_driver(2)

    assert await list_excused_hosts(driver, guest_ids) == expected_hosts


async def test_exits_since_a_baseline_that_follows_the_maintenance_do_not_count(
    create_driver, guest_ids, monkeypatch
):
    driver = await create_driver(1)

    async def find_no_addresses(*arguments):
        return set()

    monkeypatch.setattr(driver._gate, "_find_silent_addresses", find_no_addresses)
    for host in HOSTS:
        await driver.cordon(host, "upgrade")
        await driver.uncordon(host, "upgrade")
        await driver.record_baseline(host)

    assert await list_excused_hosts(driver, guest_ids) == HOSTS
