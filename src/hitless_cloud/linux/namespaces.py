"""Runs code in another network namespace."""

import contextlib
import os
from collections.abc import Iterator

from hitless_cloud.linux import libc


@contextlib.contextmanager
def enter_network_namespace(descriptor: int) -> Iterator[None]:
    """Move the calling thread into the namespace for the block, which must not await."""
    original = os.open("/proc/thread-self/ns/net", os.O_RDONLY)
    try:
        libc.setns(descriptor, libc.CLONE_NEWNET)
        try:
            yield
        finally:
            libc.setns(original, libc.CLONE_NEWNET)
    finally:
        os.close(original)
