"""nftables chains and sets as values: read back, compared, and turned into commands."""

import dataclasses
import hashlib
from collections.abc import Iterable, Iterator
from typing import Any, NamedTuple

TABLE_NAME = "hitless"
TABLE = f"inet {TABLE_NAME}"
ADDRESS_MAP_TYPE = "ipv4_addr : ipv4_addr"


class Hook(NamedTuple):
    name: str
    priority: int
    policy: str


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
    commands = [_declare_chain(name, chain.hook) for name, chain in changed_chains.items()]
    for name, item in desired.sets.items():
        if name in current.sets:
            commands += _change_elements(name, current.sets[name].elements, item.elements)
        else:
            commands += build_set_commands(name, item, len(item.elements) or 1)
    commands += [f"flush chain {TABLE} {name}" for name in (*changed_chains, *removed_chains)]
    for name, chain in changed_chains.items():
        commands += [
            f'add rule {TABLE} {name} {rule} comment "{compute_digest(rule)}"'
            for rule in chain.rules
        ]
    for name in current.sets.keys() - desired.sets.keys():
        commands.append(f"delete {current.sets[name].kind} {TABLE} {name}")
    return commands + [f"delete chain {TABLE} {name}" for name in removed_chains]


def build_set_commands(name: str, item: ElementSet, batch_size: int) -> Iterator[str]:
    """Create a set, and add at most `batch_size` of its elements with each further command."""
    yield f"add {item.kind} {TABLE} {name} {{ type {item.data_type}; }}"
    elements = list(item.elements)
    for start in range(0, len(elements), batch_size):
        yield from _change_elements(
            name, frozenset(), frozenset(elements[start : start + batch_size])
        )


def _declare_chain(name: str, hook: Hook | None) -> str:
    if hook is None:
        return f"add chain {TABLE} {name}"
    options = f"type filter hook {hook.name} priority {hook.priority}; policy {hook.policy};"
    return f"add chain {TABLE} {name} {{ {options} }}"


def _change_elements(name: str, current: frozenset[str], desired: frozenset[str]) -> Iterator[str]:
    if removed := current - desired:
        keys = ", ".join(element.partition(" : ")[0] for element in removed)
        yield f"delete element {TABLE} {name} {{ {keys} }}"
    if added := desired - current:
        yield f"add element {TABLE} {name} {{ {', '.join(added)} }}"


def parse_ruleset(objects: list[dict[str, Any]]) -> Ruleset:
    """Convert a listing. Each rule is represented by its comment, the digest of its source text.

    The way that nft prints a rule varies with its version, and the kernel never edits a rule.
    """
    ruleset = Ruleset()
    digests: dict[str, list[str]] = {}
    for entry in objects:
        ((kind, body),) = entry.items()
        if kind == "rule":
            digests.setdefault(body["chain"], []).append(body.get("comment", ""))
        elif kind == "chain":
            hook = Hook(body["hook"], body["prio"], body["policy"]) if "hook" in body else None
            ruleset.add_chain(body["name"], hook=hook)
        elif kind in ("set", "map"):
            data_type = body["type"] if isinstance(body["type"], str) else " . ".join(body["type"])
            data_type += f" : {body['map']}" if kind == "map" else ""
            ruleset.add_set(body["name"], data_type, map(_format_value, body.get("elem", ())))
    for name, chain_digests in digests.items():
        ruleset.add_chain(name, *chain_digests, hook=ruleset.chains[name].hook)
    return ruleset


def _format_value(value: object) -> str:
    match value:
        case str():
            return value
        case [key, mapped]:
            return f"{_format_value(key)} : {_format_value(mapped)}"
        case {"concat": parts}:
            return " . ".join(map(_format_value, parts))
        case {"goto": {"target": target}}:
            return f"goto {target}"
        case {"jump": {"target": target}}:
            return f"jump {target}"
    return str(value)


def find_differences(installed: Ruleset, expected: Ruleset) -> Iterator[str]:
    """Describe each object of `expected` that is not in the parsed ruleset `installed`."""
    for name, chain in expected.chains.items():
        if name not in installed.chains:
            yield f"chain {name} is missing"
        elif installed.chains[name] != (tuple(map(compute_digest, chain.rules)), chain.hook):
            yield f"chain {name} differs from the desired rules"
    for name, item in expected.sets.items():
        if name not in installed.sets:
            yield f"{item.kind} {name} is missing"
        elif installed.sets[name] != item:
            examples = sorted(installed.sets[name].elements ^ item.elements)[:3]
            yield f"{item.kind} {name} differs from the desired elements in {examples}"
