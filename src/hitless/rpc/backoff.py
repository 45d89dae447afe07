"""Exponential backoff with jitter."""

import random


class Backoff:
    """Each delay is between half of its bound and the bound, so that peers do not retry together.

    The bound grows from `initial_s` by `factor` to `max_s`.
    """

    def __init__(
        self, initial_s: float, max_s: float, *, factor: float = 2, is_first_immediate: bool = False
    ) -> None:
        self._initial_s, self._max_s, self._factor = initial_s, max_s, factor
        self._first_bound_s = 0.0 if is_first_immediate else initial_s
        self.reset()

    def reset(self) -> None:
        self.retry_count = 0
        self._bound_s = self._first_bound_s

    def take_delay_s(self) -> float:
        """Return the delay before the next retry, and count that retry."""
        delay_s = self._bound_s * random.uniform(0.5, 1)
        self._bound_s = min(max(self._bound_s * self._factor, self._initial_s), self._max_s)
        self.retry_count += 1
        return delay_s
