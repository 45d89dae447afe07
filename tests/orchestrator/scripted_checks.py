"""Hooks and signals whose results a test controls."""

import dataclasses

from hitless.orchestrator.driver import Blocker
from hitless_lab.simulator.driver import SimulatedDriver


class ScriptedHooks:
    def __init__(self, cloud):
        self.calls = []  # Each is (kind, host, release).
        self.failing_calls = set()
        executor = cloud.orchestrator.executor
        environment = dataclasses.replace(executor.environment, hooks=self)
        executor.environment = executor.jobs._environment = environment

    async def run(self, kind, host, release):
        self.calls.append((kind, host, release))
        is_failing = (kind, host, release) in self.failing_calls
        return [Blocker("step_failed", f"{host}/hook", f"{kind} fails on {release}")] * is_failing

    def list_changes(self, host):
        return [
            (k, release) for k, name, release in self.calls if name == host and "check" not in k
        ]


def script_node_checks(monkeypatch):
    """Return a set. `check_node` fails for each (node, release) in it."""
    failures, original = set(), SimulatedDriver.check_node

    async def check_node(driver, node, baseline):
        blockers, release = (
            await original(driver, node, baseline),
            driver._world.nodes[node].release,
        )
        if (node, release) in failures:
            driver._world.order_checker.allow_repetition(node)
            blockers.append(Blocker("step_failed", node, f"its check fails on {release}"))
        return blockers

    monkeypatch.setattr(SimulatedDriver, "check_node", check_node)
    return failures
