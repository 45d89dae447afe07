"""nftables through libnftables. A small transaction takes 0.2 ms; running `nft` takes 24 ms."""

import contextlib
import ctypes
import os
import socket
import stat
import struct
from typing import Any

import msgspec

from hitless.linux.netlink import NLM_F_REQUEST, Netlink, pack_attribute, parse_attributes

_NETLINK_NETFILTER = 12
_NFT_MSG_GETGEN, _NFT_MSG_NEWGEN = 10 << 8 | 16, 10 << 8 | 15  # In NFNL_SUBSYS_NFTABLES.
_NFT_MSG_GETSETELEM = 10 << 8 | 13
_NFTA_GEN_ID = 1
_NFTA_SET_ELEM_LIST_TABLE, _NFTA_SET_ELEM_LIST_SET, _NFTA_SET_ELEM_LIST_ELEMENTS = 1, 2, 3
_INET_HEADER = bytes((1, 0, 0, 0))  # nfgenmsg with NFPROTO_INET.
# Nested attributes: LIST_ELEM { KEY { VALUE }, DATA { VALUE } }, whose headers are skipped.
_ADDRESS_ELEMENT = struct.Struct("=H10x4s8x4s")
_GETGEN_REQUEST = struct.pack("=IHHII4x", 20, _NFT_MSG_GETGEN, NLM_F_REQUEST, 0, 0)
_OUTPUT_FLAGS = 1 << 4 | 1 << 7  # NFT_CTX_OUTPUT_JSON and NFT_CTX_OUTPUT_NUMERIC_PROTO.
_OUTPUT_TERSE = 1 << 11
_MAX_READ_ATTEMPTS = 5
_MAX_ERROR_LENGTH = 500


class NftablesError(OSError):
    pass


def _list_sockets() -> dict[int, int]:
    """Return a descriptor for each of this process's sockets, by inode."""
    descriptors = {}
    for descriptor in map(int, os.listdir("/proc/self/fd")):
        with contextlib.suppress(OSError):  # The listing's own descriptor is closed by now.
            if stat.S_ISSOCK((status := os.fstat(descriptor)).st_mode):
                descriptors[status.st_ino] = descriptor
    return descriptors


class Nftables:
    """Blocking. Bound to the network namespace that it was created in."""

    def __init__(self) -> None:
        self._library = library = ctypes.CDLL("libnftables.so.1")
        library.nft_ctx_new.restype = ctypes.c_void_p
        library.nft_ctx_get_output_buffer.restype = ctypes.c_char_p
        library.nft_ctx_get_error_buffer.restype = ctypes.c_char_p
        earlier_sockets = _list_sockets()  # libnftables does not expose its own.
        self._context = ctypes.c_void_p(library.nft_ctx_new(0))
        library.nft_ctx_buffer_output(self._context)
        library.nft_ctx_buffer_error(self._context)
        self._netlink = Netlink(_NETLINK_NETFILTER)
        sockets = _list_sockets()
        self.socket_descriptors = [sockets[inode] for inode in sockets.keys() - earlier_sockets]

    def close(self) -> None:
        self._library.nft_ctx_free(self._context)
        self._netlink.close()

    def commit(self, commands: list[str]) -> None:
        """Apply all of `commands` atomically, or none of them."""
        self._run("\n".join(commands), output_flags=0)

    def list_objects(self, selector: str) -> list[dict[str, Any]]:
        """Return the objects of `list SELECTOR`, as libnftables-json(5) describes them."""
        return self._list(selector, _OUTPUT_FLAGS)

    def list_without_elements(self, table: str) -> list[dict[str, Any]]:
        """Return the objects in the inet table `table`, but not the elements of its sets."""
        # A terse `list table` would still fetch them.
        objects = self._list("ruleset inet", _OUTPUT_FLAGS | _OUTPUT_TERSE)
        return [item for item in objects if next(iter(item.values())).get("table") == table]

    def read_address_map(self, table: str, name: str) -> list[tuple[str, str]]:
        """Return the elements of an `ipv4_addr : ipv4_addr` map in the inet table `table`.

        For a large map this is five times as fast as `list_objects`, which sorts the elements.
        """
        request = (
            _INET_HEADER
            + pack_attribute(_NFTA_SET_ELEM_LIST_TABLE, f"{table}\0".encode())
            + pack_attribute(_NFTA_SET_ELEM_LIST_SET, f"{name}\0".encode())
        )
        # After a large commit the kernel resizes the hash table. A dump meanwhile repeats some
        # elements and omits others, and is not flagged as interrupted.
        for _ in range(_MAX_READ_ATTEMPTS):
            elements = self._dump_elements(request, name)
            if len(set(elements)) == len(elements):
                break
        else:
            raise NftablesError(f"map {name} changed during each of {_MAX_READ_ATTEMPTS} dumps")
        if any(length != _ADDRESS_ELEMENT.size for length, _, _ in elements):
            raise NftablesError(f"map {name} has an element that is not a pair of addresses")
        return [(socket.inet_ntoa(key), socket.inet_ntoa(value)) for _, key, value in elements]

    def get_commit_count(self) -> int:
        """Return the kernel's generation ID, which each commit in this namespace increments."""
        self._netlink.socket.send(_GETGEN_REQUEST)
        reply = self._netlink.socket.recv(4096)
        if struct.unpack_from("=H", reply, 4)[0] != _NFT_MSG_NEWGEN:
            raise NftablesError("the kernel refused NFT_MSG_GETGEN; CAP_NET_ADMIN is required")
        return int.from_bytes(parse_attributes(reply, len(_GETGEN_REQUEST))[_NFTA_GEN_ID])

    def _dump_elements(self, request: bytes, name: str) -> list[tuple[int, bytes, bytes]]:
        try:
            content = b"".join(
                parse_attributes(payload, len(_INET_HEADER))[_NFTA_SET_ELEM_LIST_ELEMENTS]
                for payload in self._netlink.dump(_NFT_MSG_GETSETELEM, request)
            )
            return list(_ADDRESS_ELEMENT.iter_unpack(content))
        except (OSError, struct.error) as error:
            raise NftablesError(f"cannot read map {name}: {error}") from None

    def _list(self, selector: str, output_flags: int) -> list[dict[str, Any]]:
        output = self._run(f"list {selector}", output_flags)
        return msgspec.json.decode(output, type=dict[str, list[dict[str, Any]]])["nftables"]

    def _run(self, text: str, output_flags: int) -> bytes:
        self._library.nft_ctx_output_set_flags(self._context, output_flags)
        status = self._library.nft_run_cmd_from_buffer(self._context, text.encode())
        # Reading a buffer also rewinds it.
        output: bytes = self._library.nft_ctx_get_output_buffer(self._context)
        error: bytes = self._library.nft_ctx_get_error_buffer(self._context)
        if status:
            raise NftablesError(f"nftables: {error[:_MAX_ERROR_LENGTH].decode(errors='replace')}")
        return output
