"""The order in which hosts are drained. The planner and the forecast share it."""

import bisect
import collections
import itertools
import math
from collections.abc import Iterator, Sequence

# Fragments and creates take some of the preferred hosts' free memory.
_PREFERRED_USABLE_RATIO = 0.9


def compute_memory_budget_s(preferred_free_mib: float, link_mib_per_s: float) -> float:
    """Return the longest drain whose guests all fit on upgraded hosts, and so move only once."""
    return preferred_free_mib * _PREFERRED_USABLE_RATIO / link_mib_per_s


class HostQueue:
    """The hosts that wait for a drain, sorted by its expected duration within each pool."""

    def __init__(self) -> None:
        self._entries: dict[str, list[tuple[float, str]]] = collections.defaultdict(list)
        self._keys: dict[str, tuple[str, float]] = {}
        self.total_drain_s = 0.0

    def __len__(self) -> int:
        return len(self._keys)

    def __contains__(self, name: str) -> bool:
        return name in self._keys

    def __iter__(self) -> Iterator[str]:
        return iter(self._keys)

    def put(self, name: str, pool: str, drain_s: float) -> None:
        self.discard(name)
        self._keys[name] = pool, drain_s
        self.total_drain_s += drain_s
        bisect.insort(self._entries[pool], (drain_s, name))

    def discard(self, name: str) -> None:
        if key := self._keys.pop(name, None):
            self.total_drain_s -= key[1]
            entries = self._entries[key[0]]
            del entries[bisect.bisect_left(entries, (key[1], name))]

    def list_pools(self, active_counts: collections.Counter[str], budget_s: float) -> list[str]:
        """Those with a host within `budget_s` first, and among them the one furthest behind."""

        def get_priority(pool: str) -> tuple[float, float]:
            entries = self._entries[pool]
            remaining_s = len(entries) * max(entries[len(entries) // 2][0], 1e-3)
            return max(entries[0][0] - budget_s, 0), (active_counts[pool] + 0.5) / remaining_s

        return sorted(
            (pool for pool, entries in self._entries.items() if entries), key=get_priority
        )

    def get_shortest_host(self, pool: str) -> str:
        return self._entries[pool][0][1]

    def compute_time_budget_s(
        self,
        wave_remaining_count: int,
        host_limit: int,
        remaining_times_s: Sequence[float],
        reboot_s: float,
    ) -> float:
        """Return how long the next drain should take, so that all slots end their wave together.

        A slot idles from its last host until the soak. `remaining_times_s` are those of the hosts
        in maintenance. The last wave has no choice of hosts, and takes the longest first.
        """
        if not 0 < wave_remaining_count <= min(host_limit, len(self) - 1):
            return math.inf
        if wave_remaining_count == 1:
            return max(remaining_times_s, default=0) - reboot_s
        entries = max(self._entries.values(), key=len)
        median_s = max(entries[len(entries) // 2][0] + reboot_s, 1e-3)
        slot_count = min(host_limit, wave_remaining_count + len(remaining_times_s))
        wave_end_s = (sum(remaining_times_s) + wave_remaining_count * median_s) / slot_count
        return wave_end_s / max(round(wave_end_s / median_s), 1) - reboot_s

    def iterate_hosts(self, pool: str, budget_s: float) -> Iterator[str]:
        """Yield the hosts within `budget_s` from the longest, then the others from the shortest."""
        entries = self._entries[pool]
        index = bisect.bisect_right(entries, (budget_s + 1e-6, ""))
        return (name for _, name in itertools.chain(reversed(entries[:index]), entries[index:]))
