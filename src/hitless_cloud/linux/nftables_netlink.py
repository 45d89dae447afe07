"""nftables through netlink: reading, and the changes that nft's syntax cannot express.

libnftables takes 4 s to list 50,000 rules, because it decodes their expressions.
"""

import errno
import re
import struct
from collections.abc import Sequence
from typing import NamedTuple

from hitless_cloud.linux.netlink import (
    NLA_F_NESTED,
    NLM_F_CREATE,
    Message,
    Netlink,
    pack_attribute,
    parse_attributes,
    split_attributes,
)

INET_FAMILY, IPV4_FAMILY = 1, 2
_NETLINK_NETFILTER, _SUBSYSTEM = 12, 10
_BATCH_BEGIN, _BATCH_END = 16, 17
_GET_TABLE, _GET_CHAIN, _NEW_RULE, _GET_RULE, _DELETE_RULE, _GET_SET = 1, 4, 6, 7, 8, 10
_NEW_ELEMENTS, _GET_ELEMENTS, _DELETE_ELEMENTS, _GET_GENERATION = 12, 13, 14, 16
_DELETE_CHAIN = 5
_NLM_F_APPEND = 0x800
_HEADER_SIZE = 4  # nfgenmsg.
_TABLE_DORMANT, _SET_ANONYMOUS, _SET_MAP = 0x1, 0x1, 0x8
_HOOK_NAMES = {0: "prerouting", 1: "input", 2: "forward", 3: "output", 4: "postrouting"}
_VERDICT_NAMES = {0: "drop", 1: "accept", -3: "jump", -4: "goto"}
_MAX_DUMP_COUNT = 3
_MAX_ELEMENT_COUNT = 1000  # In one message, whose attributes have 16-bit lengths.
_BATCH_HEADER = struct.pack("!BBH", 0, 0, _SUBSYSTEM)


class NftablesError(OSError):
    pass


class Table(NamedTuple):
    family: int
    name: str


class Hook(NamedTuple):
    name: str
    priority: int
    policy: str


class ChainContent(NamedTuple):
    comments: tuple[str, ...]
    expressions_hash: int  # Of the kernel's encoding. Comparable within one process.


class Element(NamedTuple):
    key: bytes  # Empty for a catch-all element.
    value: bytes = b""
    verdict: str = ""


def pack_text(kind: int, text: str) -> bytes:
    return pack_attribute(kind, text.encode() + b"\0")


def pack_number(kind: int, number: int) -> bytes:
    return pack_attribute(kind, number.to_bytes(4))


def pack_value(kind: int, value: bytes) -> bytes:
    return pack_attribute(kind | NLA_F_NESTED, pack_attribute(1, value))


def pack_expression(name: str, *attributes: bytes) -> bytes:
    content = pack_text(1, name) + pack_attribute(2 | NLA_F_NESTED, b"".join(attributes))
    return pack_attribute(1 | NLA_F_NESTED, content)


def parse_element(content: bytes) -> Element:
    """Decode an item of `NftablesNetlink.dump_elements`."""
    attributes = parse_attributes(content)
    data = parse_attributes(attributes.get(2, b""))
    verdict = ""
    if fields := parse_attributes(data.get(2, b"")):
        name = _VERDICT_NAMES.get(int.from_bytes(fields[1], signed=True), "other")
        verdict = f"{name} {_parse_text(fields.get(2, b''))}".strip()
    key = attributes.get(1, b"")[4:]  # After the header of the nested value.
    return Element(key, data.get(1, b""), verdict)


def _parse_text(content: bytes) -> str:
    return content.partition(b"\0")[0].decode(errors="replace")


def _build_message(kind: int, table: Table, attributes: bytes = b"", flags: int = 0) -> Message:
    """The table's name is attribute 1 of every object."""
    payload = bytes((table.family, 0, 0, 0)) + pack_text(1, table.name) + attributes
    return Message(_SUBSYSTEM << 8 | kind, flags, payload)


def _build_elements_message(
    kind: int, table: Table, name: str, keys: Sequence[tuple[bytes, int]], flags: int = 0
) -> Message:
    """`keys` have one size, a multiple of 4. Each has its time to live; 0 is the default."""
    size = len(keys[0][0])
    # LIST_ELEM { KEY { VALUE }, EXPIRATION }. A migration's pause can wait for thousands.
    headers = (size + 24, 1 | NLA_F_NESTED, size + 8, 1 | NLA_F_NESTED, size + 4, 1)
    prefix, infix = struct.pack("=6H", *headers), struct.pack("=2H", 12, 5)
    content = b"".join([prefix + key + infix + time_ms.to_bytes(8) for key, time_ms in keys])
    attributes = pack_text(2, name) + pack_attribute(3 | NLA_F_NESTED, content)
    return _build_message(kind, table, attributes, flags)


class NftablesNetlink:
    """Blocking. A table, chain or set that does not exist reads as an empty one."""

    def __init__(self) -> None:
        self._netlink = Netlink(_NETLINK_NETFILTER)

    def close(self) -> None:
        """After a recent rule change in the namespace, this waits for an RCU grace period."""
        self._netlink.close()

    def get_commit_count(self) -> int:
        """Return the kernel's generation ID, which each commit in this namespace increments."""
        reply = self._netlink.get(Message(_SUBSYSTEM << 8 | _GET_GENERATION, 0, bytes(4)))
        return int.from_bytes(parse_attributes(reply or b"", _HEADER_SIZE)[1])

    def is_enabled(self, table: Table) -> bool:
        """Return whether `table` exists and is not dormant."""
        if (reply := self._netlink.get(_build_message(_GET_TABLE, table))) is None:
            return False
        return not int.from_bytes(parse_attributes(reply, _HEADER_SIZE)[2]) & _TABLE_DORMANT

    def list_tables(self, family: int) -> list[Table]:
        tables = self._dump(_build_message(_GET_TABLE, Table(family, "")))
        return [Table(family, _parse_text(attributes[1])) for attributes in tables]

    def has_chain(self, table: Table, name: str) -> bool:
        return self._netlink.get(_build_message(_GET_CHAIN, table, pack_text(3, name))) is not None

    def has_set(self, table: Table, name: str) -> bool:
        return self._netlink.get(_build_message(_GET_SET, table, pack_text(2, name))) is not None

    def list_chains(self, table: Table) -> dict[str, Hook | None]:
        chains: dict[str, Hook | None] = {}
        for attributes in self._dump(_build_message(_GET_CHAIN, table)):
            if _parse_text(attributes[1]) != table.name:
                continue
            hook = None
            if fields := parse_attributes(attributes.get(4, b"")):
                hook = Hook(
                    _HOOK_NAMES.get(int.from_bytes(fields[1]), "other"),
                    int.from_bytes(fields[2], signed=True),
                    _VERDICT_NAMES[int.from_bytes(attributes[5])],
                )
            chains[_parse_text(attributes[3])] = hook
        return chains

    def list_comments(self, table: Table, chain: str) -> tuple[str, ...]:
        """Return the comment of each rule of `chain`."""
        return self.read_rules(table, chain).comments

    def read_rules(self, table: Table, chain: str) -> ChainContent:
        rules = self._dump(_build_message(_GET_RULE, table, pack_text(2, chain)))
        return ChainContent(
            tuple(_parse_text(attributes.get(7, b"")[2:]) for attributes in rules),
            hash(tuple(attributes.get(4) for attributes in rules)),
        )

    def list_sets(self, table: Table) -> dict[str, bool]:
        """Return whether each named set is a map."""
        return {
            _parse_text(attributes[2]): bool(flags & _SET_MAP)
            for attributes in self._dump(_build_message(_GET_SET, table))
            if not (flags := int.from_bytes(attributes.get(3, b""))) & _SET_ANONYMOUS
        }

    def dump_elements(self, table: Table, name: str) -> list[bytes]:
        """While the kernel resizes the set, this can repeat some elements and omit others."""
        messages = self._dump(_build_message(_GET_ELEMENTS, table, pack_text(2, name)))
        return [item for attributes in messages for item in split_attributes(attributes[3])]

    def get_element(self, table: Table, name: str, key: bytes) -> bytes | None:
        """Return the item that `dump_elements` would have for `key`."""
        reply = self._netlink.get(_build_elements_message(_GET_ELEMENTS, table, name, [(key, 0)]))
        return reply and next(split_attributes(parse_attributes(reply, _HEADER_SIZE)[3]))

    def has_element(self, table: Table, name: str, key: bytes) -> bool:
        return self.get_element(table, name, key) is not None

    def list_expiring_keys(
        self, table: Table, name: str, key_prefix: bytes, key_size: int
    ) -> dict[bytes, int]:
        """Return each key that starts with `key_prefix`, and its milliseconds to live."""
        key_header = struct.pack("=2H", key_size + 4, 1)
        timeout_header, expiration_header = (struct.pack("=2H", 12, kind) for kind in (4, 5))
        pattern = b"%s(%s.{%d})(?:%s.{8})?%s(.{8})" % (
            re.escape(key_header),
            re.escape(key_prefix),
            key_size - len(key_prefix),
            re.escape(timeout_header),
            re.escape(expiration_header),
        )
        keys: dict[bytes, int] = {}
        for _ in range(_MAX_DUMP_COUNT):  # A resize omits as many elements as it repeats.
            messages = self._dump(_build_message(_GET_ELEMENTS, table, pack_text(2, name)))
            items = re.findall(pattern, b"".join(item[3] for item in messages), re.DOTALL)
            dumped = {key: int.from_bytes(time_ms) for key, time_ms in items}
            keys |= dumped
            if len(dumped) == len(items):
                break
        return keys

    def add_keys(self, table: Table, name: str, keys: Sequence[tuple[bytes, int]]) -> None:
        """Add keys with their milliseconds to live, in one transaction for each thousand."""
        for start in range(0, len(keys), _MAX_ELEMENT_COUNT):
            batch = keys[start : start + _MAX_ELEMENT_COUNT]
            self._commit([_build_elements_message(_NEW_ELEMENTS, table, name, batch, NLM_F_CREATE)])

    def delete_keys(self, table: Table, name: str, keys: Sequence[bytes]) -> None:
        """Delete keys that exist, in one transaction for each thousand."""
        for start in range(0, len(keys), _MAX_ELEMENT_COUNT):
            batch = [(key, 0) for key in keys[start : start + _MAX_ELEMENT_COUNT]]
            self._commit([_build_elements_message(_DELETE_ELEMENTS, table, name, batch)])

    def delete_chain(self, table: Table, name: str) -> None:
        """Delete the chain with its rules. nft's syntax cannot express every name."""
        self._commit([_build_message(_DELETE_CHAIN, table, pack_text(3, name))])

    def replace_rules(self, table: Table, chain: str, rules: dict[str, bytes]) -> None:
        """`rules` maps each comment to the rule's expressions, from `pack_expression`."""
        messages = [_build_message(_DELETE_RULE, table, pack_text(2, chain))]
        for comment, expressions in rules.items():
            text = comment.encode() + b"\0"
            attributes = pack_text(2, chain) + pack_attribute(4 | NLA_F_NESTED, expressions)
            attributes += pack_attribute(7, bytes((0, len(text))) + text)
            flags = NLM_F_CREATE | _NLM_F_APPEND
            messages.append(_build_message(_NEW_RULE, table, attributes, flags))
        self._commit(messages)

    def _commit(self, messages: list[Message]) -> None:
        begin, end = (Message(kind, 0, _BATCH_HEADER) for kind in (_BATCH_BEGIN, _BATCH_END))
        self._netlink.execute_transaction([begin, *messages, end])

    def _dump(self, request: Message) -> list[dict[int, bytes]]:
        try:
            payloads = self._netlink.dump(request.kind, request.payload)
        except OSError as error:
            if error.errno != errno.ENOENT:
                raise
            return []
        return [parse_attributes(payload, _HEADER_SIZE) for payload in payloads]
