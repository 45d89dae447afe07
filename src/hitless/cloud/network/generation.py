"""One process's generation of flow rules, beside those of other processes in the same table.

    load (inactive) -> update ... -> read back and compare -> activate -> delete the others

A generation is the set of objects whose names share its prefix. Its layout is opaque to other
releases, which need only the prefix to delete it. Packets enter through the base chains, which are
the same in every release and name the active generation's entry chain.
"""

import os
import re
import socket
from collections.abc import Callable

from hitless.cloud.network.ruleset import (
    ADDRESS_MAP_TYPE,
    TABLE,
    TABLE_NAME,
    Ruleset,
    build_commands,
    build_set_commands,
    find_differences,
    parse_ruleset,
)
from hitless.linux.nftables import Nftables, NftablesError

ENTRY_CHAIN = "entry"  # Every layout defines PREFIX + ENTRY_CHAIN.
_MAX_LOADED_ELEMENT_COUNT = 200  # In one transaction, which then takes about 1 ms.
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
        self, nftables: Nftables, release: str, build_base: Callable[[str], Ruleset]
    ) -> None:
        """`build_base` returns the base chains for the name of an entry chain."""
        self.prefix = f"r{release}_{os.urandom(4).hex()}_"
        self.active = False
        self._nftables = nftables
        self._base = build_base(self.prefix + ENTRY_CHAIN)
        self._owner = _take_ownership(self.prefix)
        self._loaded = Ruleset()
        self._others: dict[str, Ruleset] = {}
        # While the kernel's commit count has this value, its rules are known to match.
        self._verified_commit_count: int | None = None
        self._expected_commit_count = 0  # The last verified one, plus this object's commits.

    @property
    def is_loaded(self) -> bool:
        return bool(self._loaded.chains)

    def abandon(self) -> None:
        """Let the next active generation delete this one."""
        self._owner.close()

    def update(self, desired: Ruleset) -> None:
        """New chains are filled in a transaction of their own, before anything refers to them.

        A packet in flight at a commit keeps the old rules but reads the new map elements. It would
        find a new chain empty, and be dropped (journal/fault-runs.md).
        """
        self._load_new_address_maps(desired)
        loaded = self._loaded
        extended = Ruleset(desired.chains | loaded.chains, desired.sets | loaded.sets)
        for ruleset in (extended, desired):
            if commands := build_commands(self._loaded, ruleset):
                self._commit(commands)
                self._loaded = ruleset

    def replace_elements(self, old: Ruleset, new: Ruleset) -> None:
        """`old` and `new` have the loaded chains, and those elements that leave and that enter."""
        if commands := build_commands(old, new):
            self._commit(commands)
            sets = {
                name: item._replace(
                    elements=(item.elements - old.sets[name].elements) | new.sets[name].elements
                )
                for name, item in self._loaded.sets.items()
            }
            self._loaded = Ruleset(self._loaded.chains, sets)

    def needs_audit(self) -> bool:
        """Return whether another generation remains, or anyone else has changed a rule."""
        has_foreign_commits = self._nftables.get_commit_count() != self._expected_commit_count
        return has_foreign_commits or bool(self._others)

    def verify(self) -> None:
        """Raise NftablesError unless the kernel has the loaded rules and, if active, uses them."""
        commit_count = self._nftables.get_commit_count()
        if commit_count == self._verified_commit_count:
            return
        installed = self._read_table()
        differences = list(find_differences(installed, self._loaded))
        if self.active:
            differences += find_differences(installed, self._base)
        if differences:
            raise NftablesError("; ".join(differences[:5]))
        matches = map(_PREFIX_PATTERN.match, (*installed.chains, *installed.sets))
        prefixes = {match[0] for match in matches if match} - {self.prefix}
        self._others = {prefix: installed.select(prefix) for prefix in prefixes}
        self._verified_commit_count = self._expected_commit_count = commit_count

    def activate(self) -> None:
        """Compare, then direct all packets to this generation in one transaction."""
        self.verify()
        self._commit_without_rule_change(build_commands(Ruleset(), self._base))
        self.active = True

    def delete_abandoned(self) -> None:
        """Delete the generations of exited processes. An idle successor keeps its own."""
        self.verify()
        for prefix in list(filter(_is_abandoned, self._others)):
            self._commit_without_rule_change(build_commands(self._others.pop(prefix), Ruleset()))

    def _load_new_address_maps(self, desired: Ruleset) -> None:
        """The kernel does not preempt a transaction, and one of 18,000 elements takes 130 ms."""
        for name, item in desired.sets.items():
            if item.data_type == ADDRESS_MAP_TYPE and name not in self._loaded.sets:
                for command in build_set_commands(name, item, _MAX_LOADED_ELEMENT_COUNT):
                    self._commit([command])
                self._loaded = Ruleset(self._loaded.chains, self._loaded.sets | {name: item})

    def _read_table(self) -> Ruleset:
        """A network node's maps are large, so it reads only its own, and without libnftables."""
        if {item.data_type for item in self._loaded.sets.values()} != {ADDRESS_MAP_TYPE}:
            return parse_ruleset(self._nftables.list_objects(f"table {TABLE}"))
        installed = parse_ruleset(self._nftables.list_without_elements(TABLE_NAME))
        for name in installed.sets.keys() & self._loaded.sets.keys():
            elements = map(" : ".join, self._nftables.read_address_map(TABLE_NAME, name))
            installed.add_set(name, installed.sets[name].data_type, elements)
        return installed

    def _commit(self, commands: list[str]) -> None:
        self._nftables.commit(commands)
        self._expected_commit_count += 1

    def _commit_without_rule_change(self, commands: list[str]) -> None:
        self._commit(commands)
        if self._verified_commit_count is not None:
            self._verified_commit_count += 1  # Any other transaction still invalidates it.
