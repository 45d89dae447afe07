"""A conductor must not go on answering the watchdog once it serves no member."""

from tests.support.waiting import wait_until


async def test_control_services_exit_when_they_cannot_record_heartbeats(cloud, fatal_task_errors):
    await cloud.add_node("host-0")
    await cloud.database.execute("ALTER TABLE heartbeats RENAME received_at TO other")

    registry_count = len(cloud.services) + 1  # The conductor has a second one, for its members.
    await wait_until(lambda: len(fatal_task_errors) == registry_count)

    assert all("received_at" in str(error) for error in fatal_task_errors)
    await cloud.database.execute("ALTER TABLE heartbeats RENAME other TO received_at")
    fatal_task_errors.clear()
