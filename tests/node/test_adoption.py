"""A node agent that restarts while its services are starting, stopped or exiting."""

import asyncio
import json
import os
import signal

from tests.support.waiting import wait_until


async def list_processes(node, release):
    status = await node.client.get_status(node.name)
    return [process for process in status.processes if process.release == release]


def read_holder_pid(node):
    return json.loads((node.directory / "run/holder.json").read_text())[0]


async def test_process_that_exited_without_a_node_agent_is_retired(node):
    """Otherwise it stays registered, and blocks the activation or the rollback."""
    switch = asyncio.create_task(
        node.switch_to(node.build_bundle("2", {"handed": "slow_register"}), "up")
    )
    await wait_until(lambda: "handed 2 register sole=False" in node.read_events())
    [successor] = [item for item in await list_processes(node, "2") if item.component == "handed"]
    node.kill_agent()
    await asyncio.gather(switch, return_exceptions=True)
    os.kill(successor.pid, signal.SIGKILL)
    # As if it were reaped and its PID reused, since a container's init may never reap it.
    record_path = node.directory / f"run/processes/{successor.pid}.json"
    record_path.write_text(json.dumps(json.loads(record_path.read_text()) | {"start_time": 0}))
    await node.start()
    expected_suffix = f" retire {successor.incarnation}"
    await wait_until(lambda: any(event.endswith(expected_suffix) for event in node.read_events()))


async def test_silent_successor_is_not_adopted_as_the_serving_process(node):
    predecessor = (await node.wait_until_settled())["restarted"]
    await node.client.stage(node.name, node.build_bundle("2", {"restarted": "stop_at_launch"}))
    preparation = asyncio.create_task(node.client.prepare(node.name, "2"))

    async def find_stopped_successor():
        for process in await list_processes(node, "2"):
            with open(f"/proc/{process.pid}/stat") as file:
                if file.read().rpartition(")")[2].split()[0] == "T":
                    return process
        return None

    successor = await wait_until(find_stopped_successor)
    node.kill_agent()
    await asyncio.gather(preparation, return_exceptions=True)
    os.kill(predecessor.pid, signal.SIGKILL)
    await node.start()
    os.kill(successor.pid, signal.SIGCONT)
    await wait_until(lambda: node.read_events().count("restarted 1 start") == 2)
    assert (await node.wait_until_settled())["restarted"].release == "1"


async def test_stopped_process_with_the_only_descriptors_is_not_killed(node):
    await node.increment_counters()
    processes = await node.wait_until_settled()
    node.kill_agent()
    os.kill(read_holder_pid(node), signal.SIGKILL)
    os.kill(processes["handed"].pid, signal.SIGSTOP)
    await node.start()
    await asyncio.sleep(3)  # Longer than the watchdog's timeout.
    assert await node.wait_until_settled() == processes
    os.kill(processes["handed"].pid, signal.SIGCONT)
    await asyncio.sleep(1)  # It reconnects, and no missed ping from before counts.
    assert await node.wait_until_settled() == processes
    assert await node.increment_counters() == [2, 2, 2]


async def test_stopped_process_is_replaced_from_the_descriptors_of_the_holder(node):
    await node.increment_counters()
    pid = (await node.wait_until_settled())["handed"].pid
    os.kill(pid, signal.SIGSTOP)
    node.kill_agent()
    await node.start()

    async def is_replaced():
        return (await node.wait_until_settled())["handed"].pid != pid

    await wait_until(is_replaced)
    assert await node.increment_counters() == [2, 2, 2]


async def test_holder_that_started_without_the_descriptors_is_no_copy(node):
    await node.increment_counters()
    processes = await node.wait_until_settled()
    node.kill_agent()
    os.kill(read_holder_pid(node), signal.SIGKILL)
    os.kill(processes["handed"].pid, signal.SIGSTOP)
    await node.start()
    await node.client.stage(node.name, node.build_bundle("2"))
    await node.client.prepare(node.name, "2")  # The successor's connection starts a holder.
    node.kill_agent()
    await node.start()
    await asyncio.sleep(3)  # Longer than the watchdog's timeout.
    os.kill(processes["handed"].pid, signal.SIGCONT)
    await asyncio.sleep(1)
    assert (await node.wait_until_settled())["handed"] == processes["handed"]
    assert await node.increment_counters() == [2, 2, 2]
