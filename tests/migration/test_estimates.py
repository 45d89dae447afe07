import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from hitless_cloud.services.hypervisor.migration.memory.dirty import (
    WINDOWS_S,
    estimate_activity,
    is_sample_due,
)
from hitless_cloud.services.hypervisor.migration.memory.pages import split_into_batches


@pytest.mark.parametrize("dirty_mib_per_s", [0.05, 8, 40, 200, 1000])
@pytest.mark.parametrize("working_set_mib", [16, 1000])
def test_dirty_rate_does_not_saturate_at_the_working_set(dirty_mib_per_s, working_set_mib):
    samples = [(window, min(dirty_mib_per_s * window, working_set_mib)) for window in WINDOWS_S]
    assert estimate_activity(samples).dirty_mib_per_s == pytest.approx(dirty_mib_per_s)


@settings(derandomize=True)
@given(st.lists(st.tuples(st.integers(0, 100), st.integers(1, 50))), st.integers(1, 40))
def test_batches_cover_the_ranges_in_order(ranges, batch_size):
    def list_offsets(parts):
        return [offset + index for offset, size in parts for index in range(size)]

    batches = [list_offsets(batch) for batch in split_into_batches(ranges, batch_size)]
    assert [offset for batch in batches for offset in batch] == list_offsets(ranges)
    assert all(0 < len(batch) <= batch_size for batch in batches)


@pytest.mark.parametrize(
    ("dirty_mib_per_s", "sample_age_s", "expected"),
    [(None, 3, True), (0.5, 3, True), (0.004, 3, False), (0.004, 15, True)],
)
def test_only_a_measured_idle_guest_is_sampled_less_often(dirty_mib_per_s, sample_age_s, expected):
    assert is_sample_due(dirty_mib_per_s, sample_age_s) == expected
