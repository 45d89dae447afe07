"""nftables chains and sets as values: read back, compared, and turned into commands."""

import contextlib
import dataclasses
import hashlib
import os
import socket
from collections.abc import Callable, Collection, Iterable, Iterator
from typing import NamedTuple

from hitless_cloud.linux.nftables_netlink import (
    ChainContent,
    Hook,
    NftablesError,
    NftablesNetlink,
    parse_element,
)
from hitless_cloud.services.network.names import TABLE_ID

TABLE = f"inet {TABLE_ID.name}"
ADDRESS_MAP_TYPE = "ipv4_addr : ipv4_addr"
_MAX_READ_ATTEMPTS = 5
_FIELD_FORMATS: dict[str, tuple[int, Callable[[bytes], str]]] = {  # With the size in bytes.
    "ipv4_addr": (4, socket.inet_ntoa),
    "ifname": (16, lambda field: os.fsdecode(field.rstrip(b"\0"))),
    "inet_proto": (1, lambda field: str(int.from_bytes(field))),
    "inet_service": (2, lambda field: str(int.from_bytes(field))),
}


class Chain(NamedTuple):
    rules: tuple[str, ...]
    hook: Hook | None = None


class ElementSet(NamedTuple):
    """A set, or a map if `data_type` has a colon. Elements are `KEY` or `KEY : VALUE`."""

    data_type: str
    elements: frozenset[str]

    @property
    def kind(self) -> str:
        return "map" if ":" in self.data_type else "set"


@dataclasses.dataclass
class Ruleset:
    chains: dict[str, Chain] = dataclasses.field(default_factory=dict)
    sets: dict[str, ElementSet] = dataclasses.field(default_factory=dict)

    def add_chain(self, name: str, *rules: str, hook: Hook | None = None) -> None:
        self.chains[name] = Chain(rules, hook)

    def add_set(self, name: str, data_type: str, elements: Iterable[str]) -> None:
        self.sets[name] = ElementSet(data_type, frozenset(elements))

    def merge(self, *others: "Ruleset") -> "Ruleset":
        """Return all chains in order, and the union of the sets that have the same name."""
        merged = Ruleset()
        parts: dict[str, list[ElementSet]] = {}
        for ruleset in (self, *others):
            merged.chains |= ruleset.chains
            for name, item in ruleset.sets.items():
                parts.setdefault(name, []).append(item)
        for name, items in parts.items():
            elements = frozenset().union(*(item.elements for item in items))
            merged.sets[name] = ElementSet(items[0].data_type, elements)
        return merged

    def select(self, prefix: str) -> "Ruleset":
        return Ruleset(
            {name: chain for name, chain in self.chains.items() if name.startswith(prefix)},
            {name: item for name, item in self.sets.items() if name.startswith(prefix)},
        )


def compute_digest(text: str, digest_size: int = 8) -> str:
    return hashlib.blake2s(text.encode(), digest_size=digest_size).hexdigest()


def build_commands(current: Ruleset, desired: Ruleset) -> list[str]:
    """Return one transaction from `current` to `desired`, in an order that references permit."""
    changed_chains = {
        name: chain for name, chain in desired.chains.items() if current.chains.get(name) != chain
    }
    removed_chains = current.chains.keys() - desired.chains.keys()
    commands = [declare_chain(TABLE, name, chain.hook) for name, chain in changed_chains.items()]
    for name, item in desired.sets.items():
        if name not in current.sets:
            commands.append(f"add {item.kind} {TABLE} {name} {{ type {item.data_type}; }}")
        elements = current.sets[name].elements if name in current.sets else frozenset()
        commands += build_element_commands(name, elements, item.elements)
    commands += [f"flush chain {TABLE} {name}" for name in (*changed_chains, *removed_chains)]
    for name, chain in changed_chains.items():
        commands += [
            f'add rule {TABLE} {name} {rule} comment "{compute_digest(rule)}"'
            for rule in chain.rules
        ]
    for name in current.sets.keys() - desired.sets.keys():
        commands.append(f"delete {current.sets[name].kind} {TABLE} {name}")
    return commands + [f"delete chain {TABLE} {name}" for name in removed_chains]


def declare_chain(table: str, name: str, hook: Hook | None) -> str:
    if hook is None:
        return f"add chain {table} {name}"
    options = f"type filter hook {hook.name} priority {hook.priority}; policy {hook.policy};"
    return f"add chain {table} {name} {{ {options} }}"


def build_element_commands(
    name: str, current: frozenset[str], desired: frozenset[str]
) -> Iterator[str]:
    if removed := current - desired:
        keys = ", ".join(element.partition(" : ")[0] for element in removed)
        yield f"delete element {TABLE} {name} {{ {keys} }}"
    if added := desired - current:
        yield f"add element {TABLE} {name} {{ {', '.join(added)} }}"


class RulesetReader:
    """Compares the kernel's objects with expected ones.

    A rule's comment is the digest of its source text, since the way that nft prints a rule varies
    with its version. Its expressions must stay as the kernel returned them after their commit.
    """

    def __init__(self, netlink: NftablesNetlink) -> None:
        self._netlink = netlink
        # By object name. Decoding and hashing cost more than a dump, and few items change.
        self._element_texts: dict[str, dict[bytes, str]] = {}
        self._digests: dict[str, tuple[Chain, tuple[str, ...]]] = {}
        self._expression_hashes: dict[str, int] = {}

    def record_expressions(self, names: Collection[str]) -> None:
        """Read the chains that the caller has just written or deleted."""
        for name in names:
            self._expression_hashes.pop(name, None)
        for name in names:
            if (content := self._netlink.read_rules(TABLE_ID, name)).comments:
                self._expression_hashes[name] = content.expressions_hash

    def list_objects(self, *, with_sets: bool = True) -> Ruleset:
        """Return the table's objects without their content, which suffices to delete them."""
        chains = self._netlink.list_chains(TABLE_ID)
        sets = self._netlink.list_sets(TABLE_ID) if with_sets else {}
        digests = self._digests.copy()  # `select_intact_chains` can add to it meanwhile.
        self._digests = {name: item for name, item in digests.items() if name in chains}
        return Ruleset(
            {name: Chain((), hook) for name, hook in chains.items()},
            {name: ElementSet(":" * is_map, frozenset()) for name, is_map in sets.items()},
        )

    def find_differences(
        self, installed: Ruleset, expected: Ruleset, verified: Ruleset | None = None
    ) -> Iterator[str]:
        """Describe each object of `expected` that differs. `installed` is from `list_objects`.

        `verified` has sets as they were read earlier; only the caller has changed them since.
        """
        verified_sets = verified.sets if verified else {}
        for name, chain in expected.chains.items():
            if name not in installed.chains:
                yield f"chain {name} is missing"
            elif installed.chains[name].hook != chain.hook or not self._has_rules(name, chain):
                yield f"chain {name} differs from the desired rules"
        for name, item in expected.sets.items():
            if name not in installed.sets:
                yield f"{item.kind} {name} is missing"
            elif differences := self._compare_elements(name, item, verified_sets.get(name)):
                examples = sorted(differences)[:3]
                yield f"{item.kind} {name} differs from the desired elements in {examples}"

    def dump_address_maps(self, names: Iterable[str]) -> Ruleset:
        """Read the maps on a socket of their own, so that another thread can run this.

        A concurrent commit to a map can make its dump omit elements. So can a resize, after which
        others are repeated; such a map is left out.
        """
        maps = Ruleset()
        with contextlib.closing(NftablesNetlink()) as netlink:
            for name in names:
                items = netlink.dump_elements(TABLE_ID, name)
                elements = self._format_elements(name, ADDRESS_MAP_TYPE, items)
                if len(elements) == len(items):
                    maps.add_set(name, ADDRESS_MAP_TYPE, elements)
        return maps

    def select_intact_chains(self, chains: dict[str, Chain]) -> dict[str, Chain]:
        """Read the rules on a socket of their own, so that another thread can run this."""
        with contextlib.closing(NftablesNetlink()) as netlink:
            return {
                name: chain
                for name, chain in chains.items()
                if self._matches_rules(name, chain, netlink.read_rules(TABLE_ID, name))
            }

    def _has_rules(self, name: str, chain: Chain) -> bool:
        return self._matches_rules(name, chain, self._netlink.read_rules(TABLE_ID, name))

    def _matches_rules(self, name: str, chain: Chain, content: ChainContent) -> bool:
        if (known := self._digests.get(name)) is None or known[0] != chain:
            known = self._digests[name] = chain, tuple(map(compute_digest, chain.rules))
        recorded_hash = self._expression_hashes.get(name, content.expressions_hash)
        return content == (known[1], recorded_hash)

    def _compare_elements(
        self, name: str, expected: ElementSet, verified: ElementSet | None
    ) -> set[str]:
        """Look up only an address map's changed keys, since a dump takes quadratic time."""
        if verified is None or expected.data_type != ADDRESS_MAP_TYPE:
            return self._read_elements(name, expected.data_type) ^ expected.elements
        added = expected.elements - verified.elements
        changed = added | (verified.elements - expected.elements)
        keys = {socket.inet_aton(element.partition(" : ")[0]) for element in changed}
        items = (self._netlink.get_element(TABLE_ID, name, key) for key in keys)
        return {_format_element(item, ADDRESS_MAP_TYPE) for item in items if item} ^ added

    def _read_elements(self, name: str, data_type: str) -> set[str]:
        # After a large commit the kernel resizes the hash table, and does not flag a dump meanwhile
        # as interrupted.
        for _ in range(_MAX_READ_ATTEMPTS):
            items = self._netlink.dump_elements(TABLE_ID, name)
            if len(set(items)) == len(items):
                return self._format_elements(name, data_type, items)
        raise NftablesError(f"{name} changed during each of {_MAX_READ_ATTEMPTS} dumps")

    def _format_elements(self, name: str, data_type: str, items: list[bytes]) -> set[str]:
        known = self._element_texts.get(name, {})
        texts = {item: known.get(item) or _format_element(item, data_type) for item in items}
        self._element_texts[name] = texts
        return set(texts.values())


def _format_element(content: bytes, data_type: str) -> str:
    element = parse_element(content)
    key_type, _, value_type = data_type.partition(" : ")
    key = _format_fields(element.key, key_type) if element.key else "*"
    if not value_type:
        return key
    return f"{key} : {element.verdict or _format_fields(element.value, value_type)}"


def _format_fields(content: bytes, data_type: str) -> str:
    texts, offset = [], 0
    for field_type in data_type.split(" . "):
        size, format_field = _FIELD_FORMATS[field_type]
        texts.append(format_field(content[offset : offset + size]))
        offset += max(size, 4)  # Each field of a concatenation fills whole registers.
    return " . ".join(texts)
