"""Runs crash and rollback schedules on the simulator. A failure prints the command to replay it."""

import argparse
import concurrent.futures
import sys
import time

from hitless_lab.report import Violation
from hitless_lab.simulator.schedules import (
    Schedule,
    draw_schedule,
    list_exhaustive_schedules,
    run_schedule,
)


def find_violations(schedule: Schedule) -> list[Violation]:
    return run_schedule(schedule).violations


def replay_schedule(seed: str, *disruptions: str) -> int:
    pairs = (item.split(":") for item in disruptions)
    outcome = run_schedule(Schedule(int(seed), tuple((int(index), kind) for index, kind in pairs)))
    for index, point in enumerate(outcome.points):
        print(index, point)
    print(*outcome.violations, sep="\n")
    return int(bool(outcome.violations))


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--exhaustive-seeds", type=int, default=4, help="fleets to cover fully")
    parser.add_argument("--random-seeds", type=int, default=5000)
    parser.add_argument("--first-seed", type=int, default=0)
    parser.add_argument("--jobs", type=int, default=None)
    parser.add_argument("--replay", nargs="+", metavar="SEED POINT:DISRUPTION")
    options = parser.parse_args()
    if options.replay:
        return replay_schedule(*options.replay)
    first, started_at, failure_count = options.first_seed, time.monotonic(), 0
    schedules = [draw_schedule(first + index) for index in range(options.random_seeds)]
    for index in range(options.exhaustive_seeds):
        schedules += list_exhaustive_schedules(first + index)
    with concurrent.futures.ProcessPoolExecutor(options.jobs) as executor:
        results = executor.map(find_violations, schedules, chunksize=8)
        for schedule, violations in zip(schedules, results, strict=True):
            if violations:
                failure_count += 1
                arguments = " ".join(f"{index}:{kind}" for index, kind in schedule.disruptions)
                print(f"--replay {schedule.seed} {arguments}: {violations[0]}", flush=True)
    elapsed_s = time.monotonic() - started_at
    print(f"{len(schedules)} schedules, {failure_count} failed, {elapsed_s:.0f} s")
    return int(failure_count > 0)


if __name__ == "__main__":
    sys.exit(main())
