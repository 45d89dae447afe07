"""An anytime-valid test of whether a node has become worse than expected, at an unknown time.

The input is one grade for each block of samples, so a burst counts by its duration and not by its
size. The null hypothesis is that, whatever preceded it, a block is WORSE or SEVERE with a
probability of at most 0.2, and SEVERE with at most 0.04. Each likelihood ratio below is then a
supermartingale. Their weights, over all tests, alternatives and change points, sum to at most 1, so
by Ville's inequality any test of an upgrade ever rejects with at most FALSE_ALARM_RATE.
"""

import enum
import math

FALSE_ALARM_RATE = 0.01
_TYPICAL_TEST_COUNT = 1000
_TYPICAL_BLOCK_COUNT = 300


class Grade(enum.IntEnum):
    NORMAL = 0
    WORSE = 1
    SEVERE = 2


# A grade, and the probability of at least that grade under the null hypothesis and with harm.
_ALTERNATIVES = ((Grade.WORSE, 0.2, 0.55), (Grade.WORSE, 0.2, 0.95), (Grade.SEVERE, 0.04, 0.95))


def _compute_weight(index: int, scale: int) -> float:
    """The weights of all indexes from 0 sum to 1, and those below `scale` to a half."""
    return scale / ((scale + index) * (scale + index + 1))


class SequentialTest:
    def __init__(self, test_index: int) -> None:
        """`test_index` is the number of tests that the upgrade has started before this one."""
        self._threshold = 1 / (FALSE_ALARM_RATE * _compute_weight(test_index, _TYPICAL_TEST_COUNT))
        self._likelihood_ratios = [0.0] * len(_ALTERNATIVES)
        self.block_count = 0
        self.worse_count = 0
        self.consecutive_worse_count = 0
        self.score = 0.0  # The logarithm of the e-value, scaled so that 1 rejects.

    def add_block(self, grade: Grade) -> None:
        weight = _compute_weight(self.block_count, _TYPICAL_BLOCK_COUNT) / len(_ALTERNATIVES)
        ratios = self._likelihood_ratios
        for index, (min_grade, null, harmful) in enumerate(_ALTERNATIVES):
            factor = harmful / null if grade >= min_grade else (1 - harmful) / (1 - null)
            ratios[index] = (ratios[index] + weight) * factor
        self.block_count += 1
        is_worse = grade >= Grade.WORSE
        self.worse_count += is_worse
        self.consecutive_worse_count = self.consecutive_worse_count + 1 if is_worse else 0
        self.score = min(math.log(max(sum(ratios), 1), self._threshold), 1)
