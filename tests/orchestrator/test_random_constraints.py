"""Windows, blackouts, stages, a selection and budgets together, while hosts and leaders fail.

The checks use the effects on the simulated nodes and guests, and none of the product's rules.
"""

import asyncio
import random

import pytest

from hitless.orchestrator.model import records
from hitless.orchestrator.model.policy import Budget, Policy
from hitless_lab.simulator.loop import get_time, run_virtual
from tests.orchestrator.harness import ACTOR, Cloud
from tests.orchestrator.test_schedules import format_period, format_schedule, set_policy

HOST_COUNT, RACK_COUNT = 12, 3
DETECTION_S = 10  # Until the leader must know of an outage: a heartbeat's timeout and a takeover.
END_S = 9000


class Campaign:
    """Draws a policy and the faults, and collects each effect that the policy forbids."""

    def __init__(self, cloud, generator):
        self.cloud, self.generator, self.world = cloud, generator, cloud.world
        self.violations, self.outage_times, self.maintenances = [], {}, set()
        self.outage_count = generator.choice((0, 2, 2))
        self.racks = {name: self.world.nodes[name].rack for name in cloud.hosts}
        self.windows, self.blackouts, self.stages = [(0, END_S)], {}, []
        self.max_rack_count = self.max_group_count = HOST_COUNT
        self.excluded_hosts, self.has_selection_changed = set(), False
        self.policy = self._draw_policy()
        self.world.event_listeners.append(self._follow_entry)
        self._watch_calls(self.world.order_checker, "observe_node_effect", self._check_effect)
        self._watch_calls(self.world.capacity_checker, "observe_switchover", self._check_switchover)

    def _draw_policy(self):
        generator = self.generator
        policy = {"soak_s": generator.choice((0, 20)), "max_deferred_hosts": 3}
        if generator.random() < 0.6:
            duration_s = generator.choice((90, 200))
            self.windows = [(start, start + duration_s) for start in range(20, END_S, 300)]
            policy["schedule"] = format_schedule(self.windows)
        subjects = generator.sample(self.cloud.hosts, generator.choice((0, 3, 8)))
        subjects += generator.sample(sorted(self.world.ledger.guests), generator.choice((0, 2, 8)))
        for name in subjects:
            start = generator.randrange(500)
            self.blackouts[name] = (start, start + generator.choice((30, 200, 700)))
        if self.blackouts:
            policy["blackouts"] = {k: (format_period(*v),) for k, v in self.blackouts.items()}
        if generator.random() < 0.4:
            self.stages = generator.sample(sorted({*self.racks.values()}), RACK_COUNT)
            policy["stages"] = tuple(f"rack={rack}" for rack in self.stages)
        if generator.random() < 0.3:
            self.excluded_hosts = set(generator.sample(self.cloud.hosts, 3))
            policy["hosts"] = "name!=" + "|".join(sorted(self.excluded_hosts))
        if generator.random() < 0.5:
            self.max_rack_count = generator.choice((1, 2))
            policy["budgets"] = (Budget("per=rack", max_unavailable=self.max_rack_count),)
        if generator.random() < 0.5:
            self.max_group_count = 1
            policy["budgets"] = (*policy.get("budgets", ()), Budget("per=group", min_available=2))
        if generator.random() < 0.3:
            policy["copy_ahead_hosts"] = 2
        return policy

    def _watch_calls(self, checker, name, check):
        method = getattr(checker, name)
        setattr(checker, name, lambda *arguments: (check(*arguments), method(*arguments)))

    def _require(self, condition, detail):
        if not condition:
            self.violations.append(f"at {get_time():.1f} s: {detail}")

    def _check_time(self, event, *subjects):
        now = get_time()
        self._require(any(a <= now <= b for a, b in self.windows), f"{event} outside the windows")
        for name in subjects:
            start, end = self.blackouts.get(name, (0, 0))
            self._require(not start <= now < end, f"{event} in the blackout of {name}")

    def _list_guests(self, host):
        return [guest for guest in self.world.ledger.guests.values() if guest.host == host]

    def _check_effect(self, node, effect, _release):
        guest_ids = (guest.plan.name for guest in self._list_guests(node))
        self._check_time(f"{effect} of {node}", node, *guest_ids)
        self._require(node not in self.excluded_hosts, f"{effect} of the unselected {node}")

    def _check_switchover(self, guest):
        source = self.world.ledger.guests[guest.name].host
        self._check_time(f"migration of {guest.name} from {source}", guest.name, source)

    def _check_start(self, host):
        state = self.cloud.orchestrator.state
        down = {name for name, time in self.outage_times.items() if time < get_time() - DETECTION_S}
        others = (self.maintenances | down) - {host}
        rack_count = sum(self.racks[name] == self.racks[host] for name in others)
        self._require(rack_count < self.max_rack_count, f"{host} exceeds its rack's budget")
        groups = [guest.plan.group for name in others for guest in self._list_guests(name)]
        for group in filter(None, (guest.plan.group for guest in self._list_guests(host))):
            self._require(groups.count(group) < self.max_group_count, f"{host} exceeds {group}")
        earlier_racks = self.stages[: self.stages.index(self.racks[host])] if self.stages else ()
        passed = self.excluded_hosts | state.operation.loss_counts.keys() | state.deferred_hosts
        for name in self.racks.keys() - passed:
            is_unfinished = self.world.nodes[name].release == "1" or name in self.maintenances
            is_early = is_unfinished and self.racks[name] in earlier_racks
            is_late = host in state.operation.loss_counts or self.has_selection_changed
            self._require(is_late or not is_early, f"{host} precedes {name} of an earlier stage")

    def _follow_entry(self, entry):
        record, generator = getattr(entry, "record", None), self.generator
        host = record and records.get_node(record)
        if isinstance(record, records.MaintenanceStarted) and host in self.racks:
            self._check_start(host)
            self.maintenances.add(host)
            self.world.order_checker.allow_repetition(host)
        elif isinstance(record, records.MaintenanceEnded):
            self.maintenances.discard(host)
        if record and generator.random() < 0.01:
            self.cloud.leaders.kill(takeover_s=3)
        is_due = host in self.racks and len(self.cloud.list_changed_hosts()) > 3
        if is_due and self.outage_count and generator.random() < 0.05:
            self._start_outage(generator.choice((host, generator.choice(self.cloud.hosts))))

    def _start_outage(self, host):
        if host in self.outage_times:
            return
        self.outage_count -= 1
        self.outage_times[host] = get_time()
        for component in (*self.world.nodes[host].components, "node_agent"):
            self.cloud.stop_component(host, component)
        self.world.migrator.fail_migrations(host)
        duration_s = self.generator.choice((20, 60, 200, 400))
        asyncio.get_running_loop().call_later(duration_s, self._end_outage, host)

    def _end_outage(self, host):
        del self.outage_times[host]
        self.cloud.continue_components(host)


async def roll_back_campaign(campaign, changed_count):
    """The rollback has the same windows, and inherits the blackouts and the budgets."""
    cloud = campaign.cloud
    await cloud.wait_until(lambda: len(cloud.list_changed_hosts()) >= changed_count, END_S, 1)
    await asyncio.sleep(campaign.generator.uniform(0, 30))
    campaign.stages = []
    fields = ("schedule", "max_deferred_hosts")
    policy = Policy(
        soak_s=0,
        max_hosts_in_maintenance=cloud.world.scenario.upgrade.max_hosts_in_maintenance,
        **{name: campaign.policy[name] for name in fields if name in campaign.policy},
    )
    await cloud.leaders.call(lambda leader: leader.roll_back(policy, actor=ACTOR))
    await cloud.wait_for_state("rolled_back", END_S - get_time())
    await cloud.wait_until(lambda: not campaign.outage_times, interval_s=5)
    await asyncio.sleep(120)  # A host that has just returned still has its idle successors.
    cloud.assert_settled("1")
    assert campaign.violations == [], campaign.violations


async def run_campaign(seed):
    generator = random.Random(seed)
    fleet = {
        "reboot_required_ranges": generator.choice(([], [[0, 11]], [[0, 11]], [[3, 8]])),
        "racks": [{"count": RACK_COUNT, "host_count": HOST_COUNT // RACK_COUNT}],
        "host_classes": [{"count": HOST_COUNT, "memory_mib": generator.choice((160, 512))}],
    }
    guests = {"anti_affinity_groups": [{"group_count": 3, "member_count": 3}]}
    variant = random.Random(f"variant {seed}")
    if variant.random() < 0.4:  # A full fleet, in which other hosts' guests make room.
        fleet["host_classes"][0]["memory_mib"] = 128
        guests["sizes"] = [{"memory_mib": 16, "count": 30}, {"memory_mib": 64, "count": 12}]
    upgrade = {"max_hosts_in_maintenance": generator.choice((1, 4))}
    async with Cloud(host_count=HOST_COUNT, fleet=fleet, upgrade=upgrade, guests=guests) as cloud:
        campaign = Campaign(cloud, generator)
        if variant.random() < 0.4:  # Drains outlast their estimates.
            for host in variant.sample(cloud.hosts, 4):
                cloud.world.network.set_capacity(host, 3)
        await cloud.apply(**campaign.policy, notice_s=variant.choice((0, 0, 100)))
        if variant.random() < 0.4:
            await roll_back_campaign(campaign, variant.randrange(1, 9))
            return

        async def wait_for_hosts(hosts):
            def is_finished():
                assert not cloud.get_status().needs_resume, cloud.get_status().blockers
                return hosts <= set(cloud.list_changed_hosts()) and not campaign.maintenances

            await cloud.wait_until(is_finished, END_S - get_time(), interval_s=5)

        await wait_for_hosts(set(cloud.hosts) - campaign.excluded_hosts)
        if campaign.excluded_hosts:
            await asyncio.sleep(60)
            campaign.excluded_hosts, campaign.has_selection_changed = set(), True
            await set_policy(cloud, hosts="")
            await wait_for_hosts(set(cloud.hosts))
        await cloud.wait_for_state("ready_to_finalize")
        assert campaign.violations == [], campaign.violations


# The last two drain a dead host in a rollback.
@pytest.mark.parametrize("seed", [*range(12), 2013, 2418])
def test_no_effect_breaks_the_policy_and_nobody_has_to_act(seed):
    run_virtual(run_campaign(seed))
