"""The order of the waiting hosts."""

import collections
import heapq
import math
import random

from hitless.orchestrator.planning.drain.chains import LAST_ROUND_COUNT, JobQueue, create_job
from hitless.orchestrator.planning.drain.durations import Durations
from hitless.placement.model import Guest
from tests.orchestrator.drain.test_destinations import create_host

REBOOT_S = 10


def create_queue(hosts):
    queue = JobQueue(lambda _: REBOOT_S)
    for host in hosts:
        queue.put(create_job(host, "all_guests"))
    return queue


def create_two_pools():
    general = [create_host(f"general-{index}", 1000, [800]) for index in range(40)]
    return create_queue(
        general + [create_host(f"db-{i}", 1000, [800], pool="db") for i in range(6)]
    )


def rank_pools(host_limit, db_spare_mib, lost_count=0, **active_counts):
    spare_mib = {"general": 20000, "db": db_spare_mib}
    counts = collections.Counter(active_counts)
    return create_two_pools().rank_chains(host_limit, None, spare_mib, counts, lost_count).pools


def test_pool_with_the_longest_chain_is_critical_however_many_slots_it_has():
    assert rank_pools(10, db_spare_mib=1000, db=5) == [("db", True), ("general", False)]


def test_other_pools_share_the_slots_by_their_work():
    assert rank_pools(2, db_spare_mib=3000, general=4) == [("db", False), ("general", False)]
    assert rank_pools(2, db_spare_mib=3000, general=4, db=1)[0] == ("general", False)


def test_pool_is_critical_if_the_loss_of_a_host_would_make_it_so():
    assert ("db", False) in rank_pools(6, db_spare_mib=2000)
    assert ("db", True) in rank_pools(6, db_spare_mib=2000, lost_count=1)


def test_large_rack_is_critical_only_under_a_rack_limit():
    racks = ["large"] * 12 + list("abcdefghijkl")
    queue = create_queue(create_host(f"host-{i}", 100, [50], rack) for i, rack in enumerate(racks))
    for rack_limit, expected_racks in ((None, []), (1, ["large"])):
        ranking = queue.rank_chains(4, rack_limit, {"general": 1000}, collections.Counter())
        assert ranking.critical_racks == expected_racks


def test_hosts_within_the_budget_go_from_the_longest_and_the_rest_from_the_smallest():
    queue = create_queue(create_host(str(mib), 2 * mib, [mib]) for mib in (300, 900, 100, 700))
    assert [job.name for job in queue.iterate_jobs("general", 500)] == ["300", "100", "700", "900"]


def test_search_over_the_final_jobs_ends_the_slots_together():
    def compute_idle_s(seed, is_searched):
        generator = random.Random(seed)
        sizes_mib = [generator.randrange(m, m + 900) for m in (1000, 2000) for _ in range(61)]
        queue = create_queue(create_host(str(i), 4000, [mib]) for i, mib in enumerate(sizes_mib))
        final_names = queue.choose_final_jobs(8) if is_searched else ()
        end_times = [2.5 * index for index in range(8)]
        while jobs := list(queue.iterate_jobs("general", math.inf)):
            job = min(jobs, key=lambda item: item.name in final_names)
            if is_searched and len(jobs) <= LAST_ROUND_COUNT * 8:
                job = queue.rank_next_jobs(end_times)[0]
            heapq.heapreplace(end_times, end_times[0] + queue.get_duration_s(job))
            queue.discard(job.name)
        return max(end_times) - sum(end_times) / len(end_times)

    for seed in range(3):
        assert compute_idle_s(seed, True) < 0.5 * compute_idle_s(seed, False)


def test_measured_duration_ignores_one_late_host_and_stands_in_for_other_classes():
    durations = Durations()
    job, other = (create_job(create_host("a", mib, [50]), "all_guests") for mib in (100, 400))
    for change_s in (40, 7200, 50):
        assert durations.estimate_change_s(job.host_class, REBOOT_S) == REBOOT_S
        durations.mark_started(job, now=0)
        durations.mark_drained("a", now=2 * job.drain_s)
        durations.mark_ended("a", now=2 * job.drain_s + change_s)
    assert durations.estimate_drain_s(job) == 2 * job.drain_s
    assert round(durations.estimate_change_s(job.host_class, REBOOT_S)) == 50
    assert round(durations.estimate_change_s(other.host_class, REBOOT_S)) == 50


def test_order_by_risk_ends_with_long_reboots_and_without_busy_guests():
    busy = Guest("busy", 800, dirty_mib_per_s=30, working_set_mib=400)
    hosts = [
        create_host("long-reboot", 4000, [900]),
        create_host("short-drain", 1000, [100]),
        create_host("long-drain", 1000, [800]),
        create_host("busy", 4000, [busy]),
    ]
    jobs = [create_job(host, "all_guests", expects_faults=True) for host in hosts]
    queue = JobQueue(lambda host_class: 10 if host_class == jobs[1].host_class else 60)
    for job in jobs:
        queue.put(job)
    names = [job.name for job in queue.iterate_jobs("general", math.inf, by_risk=True)]
    assert names == ["busy", "long-drain", "short-drain", "long-reboot"]
