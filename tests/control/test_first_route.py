"""When a new guest starts without every network node's confirmation."""

from hitless_cloud.services.messages import ReportRoutes, WatchRoutes
from tests.support.control_plane import cordon_node, get_guests
from tests.support.waiting import wait_until


async def wait_for_heartbeat_flush(cloud, link):
    """The second flush of `link`'s heartbeats began after this call."""
    sql = "SELECT received_at FROM heartbeats WHERE incarnation = $1"
    times = set()

    async def has_flushed_twice():
        times.add(await cloud.database.fetch_value(sql, link.registration.incarnation))
        return len(times) > 2

    await wait_until(has_flushed_twice)


async def test_only_the_first_guest_waits_for_a_silent_network_node(cloud):
    host = await cloud.add_node("host-0")
    first, second = [await cloud.add_node(f"network-{index}", "network") for index in range(2)]

    async def is_started_at_once():
        guest_id = (await cloud.create_server())["id"]
        await cloud.schedule_guests()
        await first.call(ReportRoutes((await first.call(WatchRoutes(-1))).revision))
        return guest_id in await get_guests(host)

    assert not await is_started_at_once()
    await cloud.database.execute("UPDATE guests SET unrouted_since = now() - interval '9 s'")
    await cloud.schedule_guests()
    assert not await is_started_at_once()  # The second node lags, but sends heartbeats.

    await second.close()
    # A later flush of its last heartbeat would make it reachable again.
    await wait_for_heartbeat_flush(cloud, host)
    await cloud.database.execute(
        "UPDATE heartbeats SET received_at = now() - interval '9 s' WHERE incarnation = $1",
        second.registration.incarnation,
    )
    assert await is_started_at_once()
    await cloud.run_operation(cordon_node, "network-0", "operator")
    assert not await is_started_at_once()  # The silent node is the only one that forwards.
