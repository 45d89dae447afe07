"""A node leaves a rejected bundle for a corrected one of the same name."""

import os
import signal

from hitless.protocol.usage import ping_services
from tests.support.waiting import wait_until


async def test_every_process_is_replaced_once_and_keeps_its_state(node):
    before = await node.wait_until_settled()
    await node.increment_counters()
    bundle = node.build_bundle("1", upgrades_from=["0"])
    assert (await node.client.replace_bundle(node.name, "step", bundle)).state == "succeeded"
    after = await node.wait_until_settled()
    assert all(after[name].pid != before[name].pid for name in before)
    assert int(await node.client.query(node.name, "handed", "increment")) == 2
    await node.client.replace_bundle(node.name, "step", bundle)
    assert await node.wait_until_settled() == after
    node.power_off()
    await node.start()
    assert (await node.client.get_status(node.name)).staged == {"1": bundle.digest}


async def test_node_reports_the_old_digest_while_a_process_runs_it(node):
    staged = (await node.client.get_status(node.name)).staged
    pid = (await node.wait_until_settled())["passed"].pid
    os.kill(pid, signal.SIGSTOP)
    assert "passed" in await ping_services(node.client, node.name)
    bundle = node.build_bundle("1", upgrades_from=["0"])
    outcome = await node.client.replace_bundle(node.name, "step", bundle)
    assert (outcome.state, "unresponsive" in outcome.detail) == ("failed", True)
    assert (await node.client.get_status(node.name)).staged == staged


async def test_stopped_process_without_a_ping_is_reported(stopped_node):
    node = stopped_node
    component = {"name": "plain", "roles": ["host"], "command": ["sleep", "600"]}
    bundle = node.build_bundle("1", components=[component | {"readiness_command": ["true"]}])
    pid = (await node.start(bundle))["plain"].pid
    assert await ping_services(node.client, node.name) == {}
    os.kill(pid, signal.SIGSTOP)
    causes = await wait_until(lambda: ping_services(node.client, node.name))
    assert "a signal has stopped" in causes["plain"]
