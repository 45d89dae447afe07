"""Spaces the migrations of one source, so that one copies while Nova prepares and ends the others.

Equal guests that start together stay in step, and leave the link idle during each overhead
(journal/design/openstack-window.md).
"""

from collections.abc import Sequence

from hitless_openstack.config import OpenStackConfig

_MAX_MIGRATION_COUNT = 4  # That the drain planner starts together on one link.


def compute_start_interval_s(config: OpenStackConfig, copy_s: float) -> float:
    """Return the delay of a source's next start after one whose copy alone takes `copy_s`.

    Its limit covers the overhead, and bounds the loss if a guest's memory is mostly zero.
    """
    other_count = _count_slots(config) - 1
    return min(copy_s, config.migration_overhead_s / other_count) if other_count else 0


def estimate_link_idle_s(config: OpenStackConfig, copy_durations_s: Sequence[float]) -> float:
    """Return the time of a drain in which no migration copies."""
    overhead_s, slot_count = config.migration_overhead_s, _count_slots(config)
    gaps_s = (max((copy_s + overhead_s) / slot_count - copy_s, 0) for copy_s in copy_durations_s)
    # Nothing hides the first preparation and the last cleanup.
    return min(overhead_s + sum(gaps_s), overhead_s * len(copy_durations_s))


def _count_slots(config: OpenStackConfig) -> int:
    return min(config.max_concurrent_live_migrations, _MAX_MIGRATION_COUNT)
