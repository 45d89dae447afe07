import math

import pytest

from hitless_cloud.services.hypervisor.migration.memory.activity import (
    WINDOWS_S,
    Activity,
    estimate_activity,
)
from hitless_cloud.services.hypervisor.migration.memory.monitor import is_sample_due
from hitless_cloud.services.hypervisor.migration.memory.sizing import (
    MAX_TLS_PROCESS_COUNT,
    discount_deltas,
    plan_copy,
)


@pytest.mark.parametrize("dirty_mib_per_s", [0.05, 8, 40, 200, 1000])
@pytest.mark.parametrize("working_set_mib", [16, 1000])
def test_dirty_rate_does_not_saturate_at_the_working_set(dirty_mib_per_s, working_set_mib):
    samples = [(window, min(dirty_mib_per_s * window, working_set_mib)) for window in WINDOWS_S]
    assert estimate_activity(samples).dirty_mib_per_s == pytest.approx(dirty_mib_per_s)


@pytest.mark.parametrize("working_set_mib", [64, 1000, 6000])
def test_dirty_rate_of_random_writes_is_within_a_tenth(working_set_mib):
    samples = [(t, working_set_mib * -math.expm1(-900 * t / working_set_mib)) for t in WINDOWS_S]
    activity = estimate_activity(samples, working_set_mib)
    assert activity.dirty_mib_per_s == pytest.approx(900, rel=0.1)


@pytest.mark.parametrize("working_set_mib", [1000, 3000, 6000])
def test_random_writes_to_a_large_working_set_read_at_most_3_percent_low(working_set_mib):
    samples = [(t, working_set_mib * -math.expm1(-900 * t / working_set_mib)) for t in WINDOWS_S]
    assert 873 <= estimate_activity(samples, working_set_mib).dirty_mib_per_s <= 900


def test_process_count_follows_the_link_the_format_and_the_resident_size(monkeypatch):
    def get_count(memory_mib, resident_mib, host_mib_per_s, has_frames=True):
        rates = (host_mib_per_s / 4, host_mib_per_s)
        plan = plan_copy(memory_mib, resident_mib, Activity(0, 0), *rates, has_frames=has_frames)
        return plan.process_count

    monkeypatch.setattr("os.sched_getaffinity", lambda _: range(32))
    assert [get_count(4096, 4096, rate) for rate in (100, 1192, 2980, 11920)] == [1, 2, 5, 8]
    assert [get_count(size, size, 2980) for size in (256, 1024, 2048)] == [2, 3, 5]
    assert get_count(4096, 4096, 2980, has_frames=False) == MAX_TLS_PROCESS_COUNT
    assert (get_count(4096, 16, 2980), get_count(8, 8, 2980)) == (1, 0)


def test_deltas_are_discounted_only_as_far_as_the_cache_holds_the_working_set():
    def get_ratio(working_set_mib, delta_ratio):
        return discount_deltas(256, Activity(50, working_set_mib, delta_ratio), 20)[0] / 50

    ratios = [get_ratio(64, 0.1), get_ratio(256, 0.1), get_ratio(64, 1)]
    assert ratios == pytest.approx([0.1, 0.55, 1])


@pytest.mark.parametrize(
    ("dirty_mib_per_s", "sample_age_s", "expected"),
    [(None, 3, True), (0.5, 3, True), (0.004, 3, False), (0.004, 15, True)],
)
def test_only_a_measured_idle_guest_is_sampled_less_often(dirty_mib_per_s, sample_age_s, expected):
    assert is_sample_due(dirty_mib_per_s, sample_age_s) == expected
