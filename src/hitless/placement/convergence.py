"""Predicts a pre-copy migration from a guest's dirty rate and working set."""

from typing import NamedTuple

# The last round is copied while the guest is paused. Further rounds are copied until it takes no
# longer than the target or stops shrinking; above the limit the migration does not converge.
TARGET_FINAL_COPY_S = 0.005
MAX_FINAL_COPY_S = 0.1
MAX_ROUND_COUNT = 30
MAX_THROTTLE_RATIO = 0.4


class Precopy(NamedTuple):
    converges: bool
    copied_mib: float  # Over all rounds, the last one included.
    final_copy_s: float


def predict_precopy(
    memory_mib: float, dirty_mib_per_s: float, working_set_mib: float, link_mib_per_s: float
) -> Precopy:
    """Assume the worst case: each write dirties a clean page until the working set is dirty."""
    copied_mib = round_mib = memory_mib
    for _ in range(MAX_ROUND_COUNT):
        previous_mib = round_mib
        round_mib = min(working_set_mib, dirty_mib_per_s * round_mib / link_mib_per_s)
        copied_mib += round_mib
        if round_mib <= TARGET_FINAL_COPY_S * link_mib_per_s or round_mib >= previous_mib:
            break
    final_copy_s = round_mib / link_mib_per_s
    return Precopy(final_copy_s <= MAX_FINAL_COPY_S, copied_mib, final_copy_s)
