"""One process's generation of flow rules, beside those of other processes in the same table.

    load (inactive) -> update ... -> read back and compare -> activate -> delete the others

A generation is the set of objects whose names share its prefix. Its layout is opaque to other
releases, which need only the prefix to delete it. Packets enter through the base chains, which are
the same in every release and name the active generation's entry chain.
"""

import asyncio
import contextlib
import math
import os
import re
import socket
import time
from collections.abc import AsyncIterator, Callable, Sequence

from hitless_cloud.linux.nftables import Nftables
from hitless_cloud.linux.nftables_netlink import NftablesError
from hitless_cloud.services.network.names import TABLE_ID
from hitless_cloud.services.network.ruleset import (
    ADDRESS_MAP_TYPE,
    Chain,
    ElementSet,
    Ruleset,
    RulesetReader,
    build_commands,
    build_element_commands,
    compute_digest,
)

ENTRY_CHAIN = "entry"  # Every layout defines PREFIX + ENTRY_CHAIN.
MIN_PREFETCHED_ELEMENT_COUNT = 20_000  # A smaller map is dumped in under 0.1 s.
MIN_PREFETCHED_RULE_COUNT = 50_000  # Of a generation. Fewer are read in under 0.5 s.
_MAX_LOADED_ELEMENT_COUNT = 200  # In one transaction, which then takes about 1 ms.
_MAX_LOADED_RULE_COUNT = 1000  # For each transaction, libnftables first reads every chain.
_PREFIX_PATTERN = re.compile(r"r\d+_[0-9a-f]{8}_")


def _take_ownership(prefix: str) -> socket.socket:
    """Bind an abstract address, which is scoped to the network namespace and freed at exit."""
    owner = socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM)
    try:
        owner.bind(f"\0hitless-flows-{prefix}")
    except OSError:
        owner.close()
        raise
    return owner


def _is_abandoned(prefix: str) -> bool:
    try:
        _take_ownership(prefix).close()
    except OSError:
        return False
    return True


class Generation:
    def __init__(
        self, nftables: Nftables, format_version: int, build_base: Callable[[str], Ruleset]
    ) -> None:
        """`build_base` returns the base chains for a generation's prefix."""
        self.prefix = f"r{format_version}_{os.urandom(4).hex()}_"
        self.active = False
        self._nftables = nftables
        self._reader = RulesetReader(nftables.netlink)
        self._base = build_base(self.prefix)
        self._owner = _take_ownership(self.prefix)
        self._loaded = Ruleset()
        # By set, whether each changed element is present. Merging them copies the whole set.
        self._element_changes: dict[str, dict[str, bool]] = {}
        self._verified = Ruleset()  # What `_loaded` was at the last comparison.
        self._others: dict[str, Ruleset] = {}
        # While the kernel's commit count has this value, its rules are known to match.
        self._verified_commit_count: int | None = None
        self._expected_commit_count = 0  # The last verified one, plus this object's commits.
        self._own_commit_count = 0
        self._lacks_notifications = True  # That rule out a foreign change since that comparison.
        self._prefetched = Ruleset()
        self.has_unexpected_hooks = True  # In the table, at the last comparison.

    @property
    def is_loaded(self) -> bool:
        return self.prefix + ENTRY_CHAIN in self._loaded.chains

    @property
    def is_empty(self) -> bool:
        return not (self._loaded.chains or self._loaded.sets)

    def abandon(self) -> None:
        """Let the next active generation delete this one."""
        self._owner.close()

    def update(self, desired: Ruleset, timeout_s: float = math.inf) -> bool:
        """Return False if only some new objects were loaded in `timeout_s`; packets see none yet.

        A chain of `desired` may refer only to earlier ones. New chains are filled before anything
        refers to them: a packet in flight at a commit keeps the old rules but reads the new map
        elements. It would find a new chain empty, and be dropped
        (journal/measurements/fault-runs.md).
        """
        deadline = time.monotonic() + timeout_s
        self._merge_element_changes()
        for addition in _plan_additions(self._loaded, desired):
            if time.monotonic() > deadline:
                return False
            foreign_count = self._count_foreign_commits()
            self._commit(build_commands(Ruleset(), addition))
            self._loaded.chains |= addition.chains
            self._loaded.sets |= addition.sets
            self._record_expressions(list(addition.chains), foreign_count)
            for name in addition.sets:
                self._fill_set(name, desired.sets[name])
        if commands := build_commands(self._loaded, desired):
            foreign_count = self._count_foreign_commits()
            self._commit(commands)
            previous, chains = self._loaded.chains, desired.chains
            self._loaded = Ruleset(dict(chains), dict(desired.sets))
            changed = [name for name in previous if previous[name] != chains.get(name)]
            self._record_expressions(changed, foreign_count)
        return True

    def replace_elements(self, old: Ruleset, new: Ruleset) -> None:
        """`old` and `new` have the loaded chains, and those elements that leave and that enter."""
        if commands := build_commands(old, new):
            self._commit(commands)
            for name, item in new.sets.items():
                changes = self._element_changes.setdefault(name, {})
                changes |= dict.fromkeys(old.sets[name].elements, False)
                changes |= dict.fromkeys(item.elements, True)

    def has_foreign_commits(self) -> bool:
        """Return whether anyone else has changed a rule since the last comparison."""
        return self._nftables.netlink.get_commit_count() != self._expected_commit_count

    def needs_audit(self) -> bool:
        return bool(self._others) or self.has_foreign_commits()

    def list_other_prefixes(self) -> list[str]:
        self.verify()
        return list(self._others)

    def has_live_peer(self) -> bool:
        """Return whether a running process owns another generation."""
        others = self._select_others(self._reader.list_objects(with_sets=False))
        return not all(map(_is_abandoned, others))

    def is_bypassed(self) -> bool:
        """Return whether the base chains no longer lead here. This reads no large object."""
        installed = self._reader.list_objects(with_sets=False)  # The base has none.
        return self.active and any(self._reader.find_differences(installed, self._base))

    @contextlib.asynccontextmanager
    async def prefetch_maps(self, *, includes_rules: bool = False) -> AsyncIterator[None]:
        """Dump large maps in a thread, for the `verify` calls of a block that does not await.

        A dump of 180,000 elements takes a second or more (journal/design/scale.md). With
        `includes_rules`, many rules are read there too: 800,000 take 10 s.
        """
        names = [
            name
            for name, item in self._loaded.sets.items()
            if item.data_type == ADDRESS_MAP_TYPE
            and len(item.elements) >= MIN_PREFETCHED_ELEMENT_COUNT
        ]
        chains = {name: chain for name, chain in self._loaded.chains.items() if chain.rules}
        rule_count = sum(len(chain.rules) for chain in chains.values())
        if not includes_rules or rule_count < MIN_PREFETCHED_RULE_COUNT:
            chains = {}
        commit_count = self._nftables.netlink.get_commit_count()
        if not ((names or chains) and self._may_have_foreign_changes(commit_count)):
            yield
            return
        foreign_commit_count, own_commit_count = (
            self._count_foreign_commits(),
            self._own_commit_count,
        )
        with contextlib.suppress(OSError):  # `verify` then dumps the maps, and reports a failure.
            self._prefetched = await asyncio.to_thread(self._read_large_objects, names, chains)
        may_omit_elements = bool(names) and self._own_commit_count != own_commit_count
        try:
            yield
        finally:
            self._prefetched = Ruleset()
            # The dump may also predate foreign commits. In both cases a further audit follows.
            if may_omit_elements or self._count_foreign_commits() != foreign_commit_count:
                self._verified_commit_count, self._expected_commit_count = None, 0

    def verify(self) -> None:
        """Raise NftablesError unless the kernel has the loaded rules and, if active, uses them."""
        commit_count = self._nftables.netlink.get_commit_count()
        if commit_count == self._verified_commit_count:
            return
        if self._may_have_foreign_changes(commit_count):
            self._verified = self._prefetched
        self._merge_element_changes()
        installed, loaded, verified = self._reader.list_objects(), self._loaded, self._verified
        unverified = Ruleset(
            {
                key: item
                for key, item in loaded.chains.items()
                if verified.chains.get(key) != item or key not in installed.chains
            },
            {
                key: item
                for key, item in loaded.sets.items()
                if verified.sets.get(key) != item or key not in installed.sets
            },
        )
        differences = list(self._reader.find_differences(installed, unverified, verified))
        if self.active:
            differences += self._reader.find_differences(installed, self._base)
        if differences:
            raise NftablesError("; ".join(differences[:5]))
        self._others = self._select_others(installed)
        hooks = {name: chain.hook for name, chain in installed.chains.items() if chain.hook}
        self.has_unexpected_hooks = hooks != {n: c.hook for n, c in self._base.chains.items()}
        self._verified = Ruleset(dict(loaded.chains), dict(loaded.sets))
        self._verified_commit_count = self._expected_commit_count = commit_count
        self._lacks_notifications = False

    def activate(self, further_commands: Sequence[str] = ()) -> None:
        """Compare, then direct all packets to this generation in one transaction."""
        self.verify()
        self.commit_without_audit([*build_commands(Ruleset(), self._base), *further_commands])
        self.active = True
        self._reader.record_expressions(self._base.chains)

    def delete_abandoned(self) -> None:
        """Delete the generations of exited processes. An idle successor keeps its own."""
        self.verify()
        for prefix in list(filter(_is_abandoned, self._others)):
            with contextlib.suppress(NftablesError):  # A foreign chain refers to it.
                self.commit_without_audit(build_commands(self._others.pop(prefix), Ruleset()))

    def delete_unused(self) -> None:
        """Delete the inactive generations of exited processes, which slow every transaction."""
        digests = self._nftables.netlink.list_comments(TABLE_ID, "dispatch")
        for prefix, objects in self._select_others(self._reader.list_objects()).items():
            is_active = any(compute_digest(f"goto {name}") in digests for name in objects.chains)
            if not is_active and _is_abandoned(prefix):
                with contextlib.suppress(NftablesError):  # Another agent has deleted it.
                    self._commit(build_commands(objects, Ruleset()))

    def commit_without_audit(self, commands: list[str]) -> None:
        """Commit `commands`, which change no loaded object and so need no further comparison."""
        self._commit(commands)
        if self._verified_commit_count is not None:
            self._verified_commit_count += 1  # Any other transaction still invalidates it.

    def _record_expressions(self, names: list[str], foreign_count: int) -> None:
        """Read back the chains that were written at `foreign_count`, as the later reference.

        Another process's commit may have replaced a rule in between, so they are then written once
        more. A successor's load commits without a pause, and so further attempts would not end.
        """
        self._reader.record_expressions(names)
        chains = {name: self._loaded.chains[name] for name in names if name in self._loaded.chains}
        if not chains or self._count_foreign_commits() == foreign_count:
            return
        commit_count = self._nftables.netlink.get_commit_count()
        if not self._nftables.rule_out_foreign_changes(self.prefix, commit_count):
            self._lacks_notifications = True
            self._commit(build_commands(Ruleset(), Ruleset(chains)))
            self._reader.record_expressions(chains)

    def _may_have_foreign_changes(self, commit_count: int) -> bool:
        """Without the notifications, another process may have changed any object."""
        if not self._nftables.rule_out_foreign_changes(self.prefix, commit_count):
            self._lacks_notifications = True
        is_unknown = self._lacks_notifications or self._verified_commit_count is None
        return is_unknown and commit_count != self._expected_commit_count

    def _read_large_objects(self, map_names: list[str], chains: dict[str, Chain]) -> Ruleset:
        return Ruleset(
            self._reader.select_intact_chains(chains) if chains else {},
            self._reader.dump_address_maps(map_names).sets if map_names else {},
        )

    def _select_others(self, installed: Ruleset) -> dict[str, Ruleset]:
        matches = map(_PREFIX_PATTERN.match, (*installed.chains, *installed.sets))
        prefixes = {match[0] for match in matches if match} - {self.prefix}
        return {prefix: installed.select(prefix) for prefix in prefixes}

    def _merge_element_changes(self) -> None:
        while self._element_changes:
            name, changes = self._element_changes.popitem()
            item = self._loaded.sets[name]
            toggled = {key for key, exists in changes.items() if exists != (key in item.elements)}
            self._loaded.sets[name] = item._replace(elements=item.elements ^ toggled)

    def _fill_set(self, name: str, desired: ElementSet) -> None:
        """The kernel does not preempt a transaction, and one of 18,000 elements takes 130 ms."""
        if not desired.data_type.endswith("verdict"):
            elements = list(desired.elements)
            for start in range(0, len(elements), _MAX_LOADED_ELEMENT_COUNT):
                batch = frozenset(elements[start : start + _MAX_LOADED_ELEMENT_COUNT])
                self._commit(list(build_element_commands(name, frozenset(), batch)))
            self._loaded.sets[name] = desired

    def _commit(self, commands: list[str]) -> None:
        self._nftables.commit(commands)
        self._expected_commit_count += 1
        self._own_commit_count += 1

    def _count_foreign_commits(self) -> int:
        return self._nftables.netlink.get_commit_count() - self._own_commit_count


def _plan_additions(loaded: Ruleset, desired: Ruleset) -> list[Ruleset]:
    """Return the new objects in small groups. Sets are empty, as maps can refer to new chains."""
    sets = {
        name: ElementSet(item.data_type, frozenset())
        for name, item in desired.sets.items()
        if name not in loaded.sets
    }
    additions, rule_count = [Ruleset({}, sets)], 0
    for name, chain in desired.chains.items():
        if name not in loaded.chains:
            if rule_count >= _MAX_LOADED_RULE_COUNT:
                additions.append(Ruleset())
                rule_count = 0
            additions[-1].chains[name] = chain
            rule_count += len(chain.rules)
    return [addition for addition in additions if addition.chains or addition.sets]
