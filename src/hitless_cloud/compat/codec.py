"""Versioned formats. Shared logic uses neutral types; each release says how they are encoded."""

import dataclasses
from collections.abc import Callable, Mapping
from typing import Any, ClassVar, Generic, NoReturn, TypeVar, cast

import msgspec

NeutralT = TypeVar("NeutralT")
WireT = TypeVar("WireT")
ReplyT = TypeVar("ReplyT")


class UnreadableFormatError(ValueError):
    pass


class Request(msgspec.Struct, Generic[ReplyT], frozen=True, forbid_unknown_fields=True):
    """A neutral request. Its class name is the RPC method."""

    reply_type: ClassVar[type[Any]]


@dataclasses.dataclass(frozen=True)
class Format(Generic[NeutralT, WireT]):
    """One version's encoding of a neutral type. `to_wire` raises rather than discard data."""

    wire_type: type[WireT]
    to_wire: Callable[[NeutralT], WireT]
    from_wire: Callable[[WireT], NeutralT]


Formats = Mapping[type[Any], Format[Any, Any]]


def _refuse_value(value: object) -> NoReturn:
    raise UnreadableFormatError(f"this version has no {type(value).__name__}")


# The format of a type in the versions that precede it.
ABSENT: Format[Any, Any] = Format(msgspec.Raw, _refuse_value, _refuse_value)


class Codec:
    """Encodes in the versions that a release knows: its own and its predecessor's.

    A type without an entry in a version's formats is its own wire type in that version.
    """

    def __init__(self, formats_by_version: Mapping[int, Formats]) -> None:
        self.formats_by_version = formats_by_version
        self.newest_version = max(formats_by_version)
        self.oldest_version = min(formats_by_version)

    def has_type(self, neutral_type: type[Any], version: int) -> bool:
        """Return whether this release can encode `neutral_type` in `version`."""
        formats = self.formats_by_version.get(version)
        return formats is not None and formats.get(neutral_type) != ABSENT

    def encode(self, value: object, version: int) -> bytes:
        wire_format = self._get_formats(version).get(type(value))
        return msgspec.msgpack.encode(wire_format.to_wire(value) if wire_format else value)

    def decode(self, content: bytes, neutral_type: type[NeutralT], version: int) -> NeutralT:
        wire_format = self._get_formats(version).get(neutral_type)
        try:
            if wire_format is None:
                return msgspec.msgpack.decode(content, type=neutral_type)
            wire_value = msgspec.msgpack.decode(content, type=wire_format.wire_type)
            return cast(NeutralT, wire_format.from_wire(wire_value))
        except ValueError as error:
            message = f"{neutral_type.__name__} does not match version {version}: {error}"
            raise UnreadableFormatError(message) from None

    def _get_formats(self, version: int) -> Formats:
        if version not in self.formats_by_version:
            supported = sorted(self.formats_by_version)
            raise UnreadableFormatError(f"version {version} is not among the supported {supported}")
        return self.formats_by_version[version]
