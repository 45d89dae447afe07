"""nftables through libnftables. A small transaction takes 0.2 ms; running `nft` takes 24 ms."""

import contextlib
import ctypes
import os
import stat

from hitless_cloud.linux.nftables_commits import CommitFeed, read_port_id
from hitless_cloud.linux.nftables_netlink import NftablesError, NftablesNetlink

_MAX_ERROR_LENGTH = 500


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
        library.nft_ctx_get_error_buffer.restype = ctypes.c_char_p
        earlier_sockets = _list_sockets()  # libnftables does not expose its own.
        self._context = ctypes.c_void_p(library.nft_ctx_new(0))
        library.nft_ctx_buffer_error(self._context)
        self.netlink = NftablesNetlink()
        self.commits = CommitFeed(self.netlink.get_commit_count)
        sockets = _list_sockets()
        self.socket_descriptors = [sockets[inode] for inode in sockets.keys() - earlier_sockets]

    def close(self) -> None:
        self._library.nft_ctx_free(self._context)
        self.netlink.close()
        self.commits.close()

    def rule_out_foreign_changes(self, name: str, commit_count: int) -> bool:
        """See `CommitFeed.rule_out_changes`."""
        own_ports = set(map(read_port_id, self.socket_descriptors)) - {0}  # 0 is the kernel.
        return self.commits.rule_out_changes(name.encode(), commit_count, own_ports)

    def commit(self, commands: list[str]) -> None:
        """Apply all of `commands` atomically, or none of them."""
        status = self._library.nft_run_cmd_from_buffer(self._context, "\n".join(commands).encode())
        error: bytes = self._library.nft_ctx_get_error_buffer(self._context)  # Also rewinds it.
        if status:
            raise NftablesError(f"nftables: {error[:_MAX_ERROR_LENGTH].decode(errors='replace')}")
