"""The driver learns of a host's switch immediately before and after it."""

from hitless.orchestrator.model import records
from hitless_lab.simulator.driver import SimulatedDriver
from tests.orchestrator.harness import Cloud, on_virtual_loop
from tests.orchestrator.scripted_checks import script_node_checks


@on_virtual_loop
async def test_switch_and_restore_of_a_host_are_prepared_and_finished(monkeypatch):
    calls = []

    def record_calls(method):
        async def record_call(driver, node):
            calls.append((method, node, driver._world.nodes[node].release))

        monkeypatch.setattr(SimulatedDriver, method, record_call)

    record_calls("prepare_switch")
    record_calls("finish_switch")
    script_node_checks(monkeypatch).add(("host-3", "2"))
    async with Cloud() as cloud:
        await cloud.apply()
        await cloud.wait_until(
            lambda: any(
                r.result == "restored" for r in cloud.list_records(records.MaintenanceEnded)
            )
        )
        assert {node for _, node, _ in calls} <= cloud.world.ledger.hosts.keys()
        assert [(method, release) for method, node, release in calls if node == "host-3"] == [
            ("prepare_switch", "1"),
            ("finish_switch", "2"),
            ("prepare_switch", "2"),
            ("finish_switch", "1"),
        ]
