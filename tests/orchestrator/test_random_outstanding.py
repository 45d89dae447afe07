"""Under random commands and faults, the outstanding work agrees with what the nodes run."""

import asyncio
import random

import pytest

from hitless.orchestrator.model.outstanding import list_outstanding
from tests.orchestrator.harness import Cloud, on_virtual_loop
from tests.orchestrator.test_random_commands import FLEET, SAFETY_VIOLATIONS, disturb


def find_disagreements(cloud):
    state, world = cloud.orchestrator.state, cloud.world
    if state.operation is None or state.sequence != len(world.journal):
        return  # A new leader has yet to replay the journal.
    target = state.operation.plan.target_release
    kinds = {item.subject: item.kind for item in list_outstanding(state)}
    planned_nodes = {node.name for node in state.operation.plan.nodes}
    for name, node in world.nodes.items():
        if name in world.removed_nodes.keys() - planned_nodes and target == "2":
            continue  # It had left the fleet before this upgrade.
        needs_reboot = name in world.reboot_nodes and node.booted_release != target
        is_different = needs_reboot or node.release != target
        if is_different and name not in kinds:
            yield f"{name} is missing after entry {state.sequence}"
        if not is_different and kinds.get(name) in ("unchanged", "reboot"):
            yield f"{name} is wrongly {kinds[name]} after entry {state.sequence}"


# Each seed from 21 on once showed another omission.
@pytest.mark.parametrize("seed", [*range(12), 21, 116, 187, 309, 480, 705, 831, 1044])
@on_virtual_loop
async def test_each_node_that_differs_from_the_target_is_outstanding(seed):
    async with Cloud(fleet=FLEET) as cloud:
        await cloud.apply()
        task = asyncio.create_task(disturb(cloud, random.Random(seed)))
        for _ in range(2000):
            await asyncio.sleep(0.25)
            assert list(find_disagreements(cloud)) == []
        task.cancel()
        await asyncio.wait([task])
        violations = cloud.world.findings.violations
        violations[:] = [v for v in violations if any(s in v.detail for s in SAFETY_VIOLATIONS)]
