"""nftables through libnftables. A small transaction takes 0.2 ms; running `nft` takes 24 ms."""

import ctypes
import socket
import struct
from typing import Any

import msgspec

from hitless.linux.netlink import NLM_F_REQUEST, parse_attributes

_NETLINK_NETFILTER = 12
_NFT_MSG_GETGEN, _NFT_MSG_NEWGEN = 10 << 8 | 16, 10 << 8 | 15  # In NFNL_SUBSYS_NFTABLES.
_NFTA_GEN_ID = 1
_GETGEN_REQUEST = struct.pack("=IHHII4x", 20, _NFT_MSG_GETGEN, NLM_F_REQUEST, 0, 0)
_OUTPUT_FLAGS = 1 << 4 | 1 << 7  # NFT_CTX_OUTPUT_JSON and NFT_CTX_OUTPUT_NUMERIC_PROTO.
_MAX_ERROR_LENGTH = 500


class NftablesError(OSError):
    pass


class Nftables:
    """Blocking. Bound to the network namespace that it was created in."""

    def __init__(self) -> None:
        self._library = library = ctypes.CDLL("libnftables.so.1")
        library.nft_ctx_new.restype = ctypes.c_void_p
        library.nft_ctx_get_output_buffer.restype = ctypes.c_char_p
        library.nft_ctx_get_error_buffer.restype = ctypes.c_char_p
        self._context = ctypes.c_void_p(library.nft_ctx_new(0))
        library.nft_ctx_buffer_output(self._context)
        library.nft_ctx_buffer_error(self._context)
        self._socket = socket.socket(socket.AF_NETLINK, socket.SOCK_RAW, _NETLINK_NETFILTER)

    def close(self) -> None:
        self._library.nft_ctx_free(self._context)
        self._socket.close()

    def commit(self, commands: list[str]) -> None:
        """Apply all of `commands` atomically, or none of them."""
        self._run("\n".join(commands), output_flags=0)

    def list_objects(self, selector: str) -> list[dict[str, Any]]:
        """Return the objects of `list SELECTOR`, as libnftables-json(5) describes them."""
        output = self._run(f"list {selector}", _OUTPUT_FLAGS)
        return msgspec.json.decode(output, type=dict[str, list[dict[str, Any]]])["nftables"]

    def get_commit_count(self) -> int:
        """Return the kernel's generation ID, which each commit in this namespace increments."""
        self._socket.send(_GETGEN_REQUEST)
        reply = self._socket.recv(4096)
        if struct.unpack_from("=H", reply, 4)[0] != _NFT_MSG_NEWGEN:
            raise NftablesError("the kernel refused NFT_MSG_GETGEN; CAP_NET_ADMIN is required")
        return int.from_bytes(parse_attributes(reply, len(_GETGEN_REQUEST))[_NFTA_GEN_ID])

    def _run(self, text: str, output_flags: int) -> bytes:
        self._library.nft_ctx_output_set_flags(self._context, output_flags)
        status = self._library.nft_run_cmd_from_buffer(self._context, text.encode())
        # Reading a buffer also rewinds it.
        output: bytes = self._library.nft_ctx_get_output_buffer(self._context)
        error: bytes = self._library.nft_ctx_get_error_buffer(self._context)
        if status:
            raise NftablesError(f"nftables: {error[:_MAX_ERROR_LENGTH].decode(errors='replace')}")
        return output
