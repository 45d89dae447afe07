"""A restarted node agent does not take a starting process for a serving one."""

import asyncio

from tests.support.waiting import wait_until


def build_bundle(node, release, readiness_command):
    component = {"name": "web", "roles": ["host"], "command": ["sleep", "600"]}
    components = [component | {"readiness_command": readiness_command}]
    return node.build_bundle(release, components=components)


async def test_process_that_was_never_ready_is_replaced(stopped_node):
    node, marker = stopped_node, stopped_node.directory / "marker"
    await node.start(build_bundle(node, "1", ["true"]))
    bundle = build_bundle(node, "2", ["sh", "-c", f"touch {marker}; false"])
    switch = asyncio.create_task(node.switch_to(bundle, "up"))
    await wait_until(marker.exists)
    node.kill_agent()
    await asyncio.gather(switch, return_exceptions=True)
    assert (await node.start())["web"].release == "1"


async def test_ready_process_is_adopted(stopped_node):
    processes = await stopped_node.start(build_bundle(stopped_node, "1", ["true"]))
    stopped_node.kill_agent()
    assert await stopped_node.start() == processes
