"""The order in which hosts are drained. The planner and the forecast share it."""

import bisect
import collections
import itertools
import math
from collections.abc import Iterator, Sequence

# Fragments and creates take some of the preferred hosts' free memory.
_PREFERRED_USABLE_RATIO = 0.9


def compute_time_budget_s(
    wave_remaining_count: int, host_limit: int, remaining_times_s: Sequence[float], minimum_s: float
) -> float:
    """Return how long the next host may stay in maintenance without prolonging its wave.

    Every slot idles from its last host until the wave ends, so the last hosts should end together.
    `remaining_times_s` are those of the hosts in maintenance, `minimum_s` is the shortest host's.
    """
    if wave_remaining_count > host_limit:
        return math.inf
    start_times_s = [0.0] * (host_limit - len(remaining_times_s)) + sorted(remaining_times_s)
    last_start_s = start_times_s[max(wave_remaining_count - 1, 0)]
    return max(last_start_s + minimum_s, start_times_s[-1])


def compute_memory_budget_s(preferred_free_mib: float, link_mib_per_s: float) -> float:
    """Return the longest drain whose guests all fit on upgraded hosts, and so move only once."""
    return preferred_free_mib * _PREFERRED_USABLE_RATIO / link_mib_per_s


class HostQueue:
    """The hosts that wait for a drain, sorted by its expected duration within each pool."""

    def __init__(self) -> None:
        self._entries: dict[str, list[tuple[float, str]]] = collections.defaultdict(list)
        self._keys: dict[str, tuple[str, float]] = {}

    def __len__(self) -> int:
        return len(self._keys)

    def __contains__(self, name: str) -> bool:
        return name in self._keys

    def __iter__(self) -> Iterator[str]:
        return iter(self._keys)

    def put(self, name: str, pool: str, drain_s: float) -> None:
        self.discard(name)
        self._keys[name] = pool, drain_s
        bisect.insort(self._entries[pool], (drain_s, name))

    def discard(self, name: str) -> None:
        if key := self._keys.pop(name, None):
            entries = self._entries[key[0]]
            del entries[bisect.bisect_left(entries, (key[1], name))]

    def list_pools(self, active_counts: collections.Counter[str]) -> list[str]:
        """Return the pool that is furthest behind first, so that no pool is left for the end."""
        pools = [pool for pool, entries in self._entries.items() if entries]
        return sorted(
            pools, key=lambda pool: (active_counts[pool] + 0.5) / len(self._entries[pool])
        )

    def get_shortest(self, pool: str) -> tuple[float, str]:
        return self._entries[pool][0]

    def iterate_hosts(self, pool: str, budget_s: float) -> Iterator[str]:
        """Yield the hosts within `budget_s` from the longest, then the others from the shortest."""
        entries = self._entries[pool]
        index = bisect.bisect_right(entries, (budget_s + 1e-6, ""))
        return (name for _, name in itertools.chain(reversed(entries[:index]), entries[index:]))
