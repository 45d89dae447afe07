"""Labels, and the selectors that match them.

    pool=gpu,rack=r1|r2,name!=host-1*,per=zone

All terms must hold. A value is a shell pattern, and `|` separates alternatives. `per=KEY` splits
the selected nodes by the value of that label.
"""

import dataclasses
import fnmatch
import functools
import re
from collections.abc import Iterable, Mapping
from typing import Annotated

from msgspec import Meta

from hitless.orchestrator.driver import Node
from hitless.placement.model import Host

Labels = Mapping[str, str]
SelectorText = Annotated[str, Meta(max_length=1024)]
GROUP_KEY = "group"  # Selects anti-affinity groups of guests, in a budget.
_SPLIT_KEY = "per"
BUILT_IN_KEYS = ("name", "role", "rack", "pool")
_NAME = r"[A-Za-z0-9][A-Za-z0-9_./-]{0,62}"
_TERM = re.compile(rf"({_NAME})\s*(!?=)\s*([^=].*)", re.DOTALL)


@dataclasses.dataclass(frozen=True)
class Term:
    key: str
    values: tuple[str, ...]
    is_negated: bool
    pattern: re.Pattern[str]

    def matches(self, labels: Labels) -> bool:
        value = labels.get(self.key)
        return bool(value and self.pattern.match(value)) != self.is_negated


@dataclasses.dataclass(frozen=True)
class Selector:
    terms: tuple[Term, ...]
    split_key: str = ""

    @property
    def keys(self) -> set[str]:
        return {self.split_key, *(term.key for term in self.terms)} - {""}

    def matches(self, labels: Labels) -> bool:
        has_value = not self.split_key or self.split_key in labels
        return has_value and all(term.matches(labels) for term in self.terms)

    def describe_subset(self, labels: Labels) -> str:
        """Return the selector of the subset that contains the matching `labels`."""
        texts = [f"{t.key}{'!' * t.is_negated}={'|'.join(t.values)}" for t in self.terms]
        if self.split_key:
            texts.append(f"{self.split_key}={labels[self.split_key]}")
        return ",".join(texts)

    def split_nodes(self, labels: Mapping[str, Labels]) -> dict[str, list[str]]:
        """Return the matching nodes by subset, with the subsets in natural order."""
        subsets: dict[str, list[str]] = {}
        for node, node_labels in labels.items():
            if self.matches(node_labels):
                subsets.setdefault(node_labels.get(self.split_key, ""), []).append(node)
        values = sorted(subsets, key=_get_natural_key)
        return {self.describe_subset({self.split_key: value}): subsets[value] for value in values}


@functools.lru_cache(256)
def parse_selector(text: str) -> Selector:
    """Raises ValueError. The empty selector matches everything."""
    terms, split_key = [], ""
    for item in text.split(",") if text else ():
        match = _TERM.fullmatch(item.strip())
        values = tuple(value.strip() for value in match[3].split("|")) if match else ()
        if not (match and all(values)):
            raise ValueError(
                f"selector {text!r} has the term {item!r}, expected KEY=VALUE or KEY!=VALUE;"
                " separate alternatives with |"
            )
        if match[1] != _SPLIT_KEY:
            pattern = re.compile("|".join(map(fnmatch.translate, values)))
            terms.append(Term(match[1], values, match[2] == "!=", pattern))
        elif split_key or match[2] != "=" or len(values) > 1:
            raise ValueError(f"selector {text!r} may have one term per=KEY, with one key")
        else:
            split_key = values[0]
    return Selector(tuple(terms), split_key)


def check_label(key: str, value: str | None) -> None:
    """Raises ValueError unless an operator may set that label. None removes it."""
    if key in (*BUILT_IN_KEYS, GROUP_KEY, _SPLIT_KEY):
        raise ValueError(f"the label key {key!r} is reserved")
    for text in (key, key if value is None else value):
        if not re.fullmatch(_NAME, text):
            raise ValueError(f"a label's key and value must match {_NAME}, got {text!r}")


def build_labels(
    nodes: Iterable[Node], hosts: Mapping[str, Host], custom_labels: Mapping[str, Labels]
) -> dict[str, dict[str, str]]:
    """Return each node's labels. Only a host has `pool`, and no label is empty."""
    result = {}
    for node in nodes:
        labels = {"name": node.name, "role": node.role, "rack": node.rack}
        if host := hosts.get(node.name):
            labels |= {"rack": node.rack or host.rack, "pool": host.pool, "zone": host.zone}
        labels |= custom_labels.get(node.name, {})
        result[node.name] = {key: value for key, value in labels.items() if value}
    return result


def check_selector(text: str, labels: Mapping[str, Labels], noun: str) -> None:
    """Raises ValueError for a likely misspelling, which would select too much or too little."""
    selector = parse_selector(text)
    known_keys = set[str]().union(*labels.values())
    if unknown := sorted(selector.keys - known_keys):
        raise ValueError(
            f"selector {text!r}: no {noun} has the label {unknown[0]!r}; the labels are"
            f" {sorted(known_keys)}"
        )
    for term in selector.terms:
        known_values = {item[term.key] for item in labels.values() if term.key in item}
        for value in term.values:
            if value not in known_values and not fnmatch.filter(known_values, value):
                raise ValueError(f"selector {text!r}: no {noun} has {term.key}={value}")
    if not any(map(selector.matches, labels.values())):
        raise ValueError(f"selector {text!r} matches no {noun}")


def _get_natural_key(text: str) -> list[tuple[int, str]]:
    """Sorts rack-2 before rack-10."""
    return [(len(part) * part.isdigit(), part) for part in re.split(r"([0-9]+)", text)]
