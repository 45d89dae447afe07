"""After any sequence of commands and faults, the documented remedies finish the operation."""

import asyncio
import contextlib
import random

import pytest

from hitless.orchestrator.driver import BlockedError
from hitless.orchestrator.model.errors import RefusedError
from hitless.orchestrator.model.policy import Policy
from hitless.orchestrator.model.report import build_reports
from hitless.orchestrator.runtime.manual import ManualOperations
from tests.orchestrator.harness import ACTOR, Cloud, on_virtual_loop

FLEET = {"reboot_required_ranges": [[0, 3]], "reboot_duration_s": 10}
STEP_COUNT = 25
# Commands such as `node switch` change the order of the nodes, and repeat effects, on purpose.
SAFETY_VIOLATIONS = ("are in maintenance", "out of maintenance", "during its", "crashed", "rose")
POLICY = Policy(soak_s=0)


def list_commands(host, release):
    def run_manual(name, *arguments, **keywords):
        return lambda leader: getattr(ManualOperations(leader), name)(
            host, *arguments, actor=ACTOR, **keywords
        )

    return {
        "apply": lambda leader: leader.apply("2", POLICY, actor=ACTOR),
        "rollback": lambda leader: leader.roll_back(POLICY, actor=ACTOR),
        "pause": lambda leader: leader.pause(actor=ACTOR),
        "resume": lambda leader: leader.resume(actor=ACTOR),
        "finalize": lambda leader: leader.finalize(actor=ACTOR),
        "defer": run_manual("defer_host", deferred=True),
        "undefer": run_manual("defer_host", deferred=False),
        "remove": run_manual("remove_host", powered_off=False),
        "postpone": run_manual("postpone_reboot"),
        "reboot": run_manual("reboot_host"),
        "drain": run_manual("drain_host"),
        "rebalance": lambda leader: ManualOperations(leader).rebalance_hosts(actor=ACTOR),
        "uncordon": run_manual("uncordon_host"),
        "switch": run_manual("switch_node", release),
        "update": run_manual("update_node"),
    }


async def run_command(cloud, name, host="", release=""):
    with contextlib.suppress(RefusedError, BlockedError):
        await cloud.leaders.call(list_commands(host, release)[name])


def set_migratable(cloud, guests, is_migratable):
    for guest in guests:
        cloud.world.ledger.update_guest(guest, migratable=is_migratable)


async def disturb(cloud, generator):
    names = [*list_commands("", ""), "apply", "resume", "stop", "continue", "kill", "pin"]
    async with asyncio.TaskGroup() as commands:
        for _ in range(STEP_COUNT):
            name, host = generator.choice(names), generator.choice(cloud.hosts[2:6])
            print(f"{asyncio.get_running_loop().time():.2f} {name} {host}")
            if name == "stop":
                cloud.stop_component(host, generator.choice(("node_agent", "compute_agent")))
            elif name == "continue":
                cloud.continue_components(host)
            elif name == "kill":
                cloud.leaders.kill()
            elif name == "pin":
                guests = cloud.world.ledger.guests.values()
                idle = [] if cloud.world.migrator.unfinished else list(guests)
                set_migratable(cloud, [guest for guest in idle if guest.host == host][:1], False)
            else:
                commands.create_task(run_command(cloud, name, host, cloud.world.version.floor))
            await asyncio.sleep(generator.choice((0.01, 0.3, 2, 10, 40)))
        for host in cloud.hosts:
            cloud.continue_components(host)
        set_migratable(cloud, cloud.world.ledger.guests.values(), True)


# The last three seeds once lost the reboot of a host that was removed during a rollback.
@pytest.mark.parametrize("seed", [*range(60), 415, 444, 557])
@on_virtual_loop
async def test_remedies_finish_the_operation(seed):
    async with Cloud(fleet=FLEET) as cloud:
        await cloud.apply()
        await asyncio.wait_for(disturb(cloud, random.Random(seed)), 7200)
        for _ in range(3):
            for name in ("undefer", "uncordon", "reboot"):
                for host in cloud.hosts:
                    await run_command(cloud, name, host)
            for name in ("resume", "finalize"):
                await run_command(cloud, name)
                await asyncio.sleep(300)

        status = cloud.get_status()
        assert status.state in ("finalized", "rolled_back"), status.blockers
        assert (status.blockers, status.pending_reboots) == ((), ())
        cloud.assert_settled(status.target_release)
        assert cloud.world.removed_nodes == {}
        assert build_reports(cloud.world.journal)[-1][-1].state == status.state
        violations = cloud.world.findings.violations
        violations[:] = [v for v in violations if any(s in v.detail for s in SAFETY_VIOLATIONS)]
