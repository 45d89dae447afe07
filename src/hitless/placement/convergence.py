"""Predicts a pre-copy migration from a guest's dirty rate and working set."""

from typing import NamedTuple

# The last round is copied while the guest is paused. Further rounds are copied until it takes no
# longer than the target or stops shrinking; above the limit the migration does not converge.
TARGET_FINAL_COPY_S = 0.005
MAX_FINAL_COPY_S = 0.1
MAX_ROUND_COUNT = 30
SHRINK_RATIO = 0.9  # A round that leaves more than this share of its size shrinks too slowly.
MAX_THROTTLE_RATIO = 0.4
# The limits of the built-in engine (journal/design/page-path.md).
LINK_EFFICIENCY = 0.91  # The rest is headers, and the gaps between rounds.
MAX_COPY_MIB_PER_S = 4800  # Of one guest, on any link.


class Precopy(NamedTuple):
    converges: bool
    copied_mib: float  # Over all rounds, the last one included.
    final_copy_s: float


def compute_copy_rate(link_mib_per_s: float) -> float:
    """Return the MiB/s of written pages that one migration carries."""
    return min(link_mib_per_s * LINK_EFFICIENCY, MAX_COPY_MIB_PER_S)


def predict_precopy(
    memory_mib: float, dirty_mib_per_s: float, working_set_mib: float, link_mib_per_s: float
) -> Precopy:
    """Assume the worst case: each write dirties a clean page until the working set is dirty."""
    copy_mib_per_s = compute_copy_rate(link_mib_per_s)
    copied_mib = round_mib = memory_mib
    for _ in range(MAX_ROUND_COUNT):
        previous_mib = round_mib
        round_mib = min(working_set_mib, dirty_mib_per_s * round_mib / copy_mib_per_s)
        copied_mib += round_mib
        is_slow = round_mib > SHRINK_RATIO * previous_mib
        if round_mib <= TARGET_FINAL_COPY_S * copy_mib_per_s or is_slow:
            break
    final_copy_s = round_mib / copy_mib_per_s
    return Precopy(final_copy_s <= MAX_FINAL_COPY_S, copied_mib, final_copy_s)
