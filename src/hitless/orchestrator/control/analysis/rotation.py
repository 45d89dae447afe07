"""Selects the nodes that are sampled: some permanently, and the changed hosts in rotation."""

import collections
import heapq
import itertools
from collections.abc import Callable, Collection, Iterable, Mapping

MAX_NODE_COUNT = 16  # Of each role.
_MAX_PINNED_COUNT = 12  # Of those, so that some rotate. Canaries in their soak may exceed it.
_TURN_S = 120.0  # Each turn boots a probe guest, which may take 60 s.
_MIN_TURN_S = 15.0  # While another host waits for its first turn.


class Rotation:
    def __init__(self) -> None:
        self._turn_starts_s: dict[str, float] = {}  # Of the hosts that are sampled now.
        self._turn_counts = collections.Counter[str]()
        self._unsampled_count = 0

    def end_turns(
        self, now_s: float, suspects: Collection[str], is_sampled: Callable[[str], bool]
    ) -> None:
        """A host in `suspects` keeps its turn until its tests have confirmed or refuted harm."""
        early_count = self._unsampled_count
        for name, start_s in list(self._turn_starts_s.items()):
            is_early = early_count > 0 and now_s - start_s >= _MIN_TURN_S and is_sampled(name)
            if name not in suspects and (is_early or now_s - start_s >= _TURN_S):
                del self._turn_starts_s[name]
                early_count -= 1

    def select_nodes(
        self,
        roles: Mapping[str, str],
        canaries: Collection[str],
        pinned: Iterable[str],
        changed_hosts: Collection[str],
        now_s: float,
    ) -> list[str]:
        """`roles` has each node that can be sampled. `changed_hosts` is in the order of change."""
        selected: dict[str, None] = {}
        counts = collections.Counter[str]()

        def add_nodes(names: Iterable[str], max_count: int) -> None:
            for name in names:
                if name in roles and name not in selected and counts[roles[name]] < max_count:
                    selected[name] = None
                    counts[roles[name]] += 1

        pinned = list(pinned)
        add_nodes(canaries, MAX_NODE_COUNT)
        add_nodes(pinned, _MAX_PINNED_COUNT)
        pinned_count = len(selected)
        add_nodes((name for name in self._turn_starts_s if name in changed_hosts), MAX_NODE_COUNT)
        for role in {roles[name] for name in changed_hosts if name in roles}:
            waiting = (n for n in changed_hosts if roles.get(n) == role and n not in selected)
            free_count = MAX_NODE_COUNT - counts[role]
            names = heapq.nsmallest(free_count, waiting, self._turn_counts.__getitem__)
            add_nodes(names, MAX_NODE_COUNT)
            self._turn_counts.update(names)
        rotating = itertools.islice(selected, pinned_count, None)
        self._turn_starts_s = {name: self._turn_starts_s.get(name, now_s) for name in rotating}
        add_nodes(pinned, MAX_NODE_COUNT)
        self._unsampled_count = sum(
            name in roles and not (name in selected or name in self._turn_counts)
            for name in changed_hosts
        )
        return list(selected)
