"""Crashes, stops and rolls back the orchestrator around each of its effects and journal writes.

A run passes through a sequence of points: one before and one after every call that changes the
cloud, a node or the journal. A schedule names the points at which something goes wrong.
"""

import itertools
import random
from collections.abc import Iterator
from typing import Literal, NamedTuple, get_args

from hitless.orchestrator.model import records
from hitless_lab.layout import expand_scenario
from hitless_lab.report import Violation
from hitless_lab.scenario import Scenario, convert_scenario
from hitless_lab.simulator.loop import get_time, run_virtual
from hitless_lab.simulator.run import Simulation
from hitless_lab.simulator.session import Session, Verdict

# crash    the leader is killed; before a call, the request is never sent
# orphan   the leader is killed, and its request arrives after its successor has started
# suspend  the leader is stopped, replaced, and wakes
# lose     the request or its reply is lost
# rollback the operator requests a rollback
Disruption = Literal["crash", "orphan", "suspend", "lose", "rollback"]
DISRUPTIONS: tuple[Disruption, ...] = get_args(Disruption)
_DELAYS_S = (3.02, 3.1, 3.5, 4.5, 7.0, 12.0, 30.0)  # A successor starts after 3 s.
FIRST_COPY_AHEAD_SEED = 1_000_000  # From this seed on, the upgrades and rollbacks copy ahead.


class Schedule(NamedTuple):
    seed: int  # Of the fleet, the churn and the delays.
    disruptions: tuple[tuple[int, Disruption], ...] = ()  # By the index of the point.


class Outcome(NamedTuple):
    violations: list[Violation]
    points: list[str]


def create_scenario(seed: int) -> Scenario:
    """A small fleet that has every strategy. Odd seeds roll back once and then upgrade again."""
    generator = random.Random(f"schedule-{seed}")
    return convert_scenario(
        {
            "name": f"schedule-{seed}",
            "seed": seed,
            "warmup_s": 1,
            "deadline_s": 1200,
            "upgrade": {
                "soak_s": generator.choice([0, 2]),
                "max_hosts_in_maintenance": generator.randint(1, 3),
                "max_hosts_in_maintenance_per_rack": generator.randint(1, 2),
                "copy_ahead_hosts": 1 + seed // 2 % 2 if seed >= FIRST_COPY_AHEAD_SEED else 0,
            },
            "fleet": {
                "control_node_count": 2,
                "network_node_count": 2,
                "host_count": 6,
                "racks": [{"count": 3, "host_count": 2}],
                "host_classes": [{"count": 6, "memory_mib": 128}],
                "reboot_required_ranges": [[0, generator.randint(1, 4)]],
                "reboot_required_roles": generator.choice([[], [], ["control", "network"]]),
                "reboot_duration_s": 2,
            },
            "guests": {
                "sizes": [
                    {"memory_mib": 32, "count": 6},
                    {"memory_mib": 16, "count": 6},
                    {"memory_mib": 16, "count": 2, "handoff": False},
                ],
                "anti_affinity_groups": [
                    {"group_count": 1, "member_count": 2, "scope": scope}
                    for scope in ("host", "rack")
                ],
            },
            "migration": {"host_mib_per_s": 100, "rack_uplink_mib_per_s": 150},
            "churn": {
                "creates_per_minute": 30,
                "initial_guest_deletes_per_minute": 1,
                "created_sizes_mib": [4],
                "lifetimes": [{"share": 1, "range_s": [1, 10]}],
            },
        }
    )


def list_exhaustive_schedules(seed: int) -> Iterator[Schedule]:
    """Every disruption, once at each point of the undisturbed run of `seed`."""
    for index, point in enumerate(run_schedule(Schedule(seed)).points):
        for disruption in DISRUPTIONS:
            if disruption != "orphan" or " before " in point:
                yield Schedule(seed, ((index, disruption),))


def draw_schedule(seed: int) -> Schedule:
    """Up to eight disruptions, often so close that one hits the recovery from another."""
    generator = random.Random(f"disruptions-{seed}")
    gaps = [generator.randrange(300)]
    gaps += (
        generator.randint(1, generator.choice([8, 100])) for _ in range(generator.randrange(8))
    )
    points = itertools.accumulate(gaps)
    return Schedule(seed, tuple((index, generator.choice(DISRUPTIONS)) for index in points))


def run_schedule(schedule: Schedule) -> Outcome:
    async def simulate() -> Outcome:
        return await _ScheduledRun(schedule).run()

    return run_virtual(simulate())


class _ScheduledRun:
    def __init__(self, schedule: Schedule) -> None:
        scenario = create_scenario(schedule.seed)
        self._disruptions = dict(schedule.disruptions)
        self._random = random.Random(str(schedule))
        self._points: list[str] = []
        self._simulation = Simulation(
            scenario, expand_scenario(scenario), intercept=self._intercept
        )
        self._simulation.world.event_listeners.append(self._observe_event)
        self._must_roll_back = schedule.seed % 2 == 1

    async def run(self) -> Outcome:
        report = await self._simulation.run()
        # A lost message costs a timeout, which may pause the operation until its next check.
        may_pause = "lose" in self._disruptions.values()
        violations = list(self._simulation.world.findings.violations)
        violations += [
            Violation("O4", f"paused without a cause: {entry.record.blockers}")
            for entry in self._simulation.world.journal
            if isinstance(entry.record, records.Paused)
            and (entry.record.needs_resume or not may_pause)
        ]
        if report.final_state not in ("finalized", "rolled_back"):
            violations.append(Violation("O1", f"the run ended in the state {report.final_state}"))
        return Outcome(violations, self._points)

    def _observe_event(self, event: records.Event) -> None:
        record = event.record if isinstance(event, records.Entry) else None
        if self._must_roll_back and isinstance(record, records.ReadyToFinalize):
            self._simulation.operator.request("request_rollback")
        if self._must_roll_back and record == records.OperationFinished("rolled_back"):
            self._must_roll_back = False
            self._simulation.operator.request("start_upgrade")

    def _intercept(self, session: Session, label: str, moment: str) -> Verdict:
        leaders = self._simulation.leaders
        if session is not leaders.current.session or leaders.current.is_replaced:
            return "deliver"
        disruption = self._disruptions.get(len(self._points))
        marker = f" <- {disruption}" if disruption else ""
        self._points.append(f"{get_time():.4f} s: epoch {session.epoch} {moment} {label}{marker}")
        if disruption in ("crash", "orphan"):
            leaders.kill()
        elif disruption == "suspend":
            leaders.suspend(self._random.choice(_DELAYS_S))
        elif disruption == "rollback":
            self._simulation.operator.request("request_rollback")
        if disruption == "orphan":
            return self._random.choice(_DELAYS_S)
        return "lose" if disruption == "lose" else "deliver"
