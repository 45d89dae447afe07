"""Reports the system calls that change a file. A store through a mapping is not among them."""

import os

from hitless.linux import libc

_IN_MODIFY = 0x2


def watch_modifications(file_descriptor: int) -> int:
    """Return a descriptor for `consume_events`. Closing it blocks for milliseconds."""
    flags = os.O_NONBLOCK | os.O_CLOEXEC
    watch = libc.check_result(libc.library.inotify_init1(flags), "inotify_init1")
    path = f"/proc/self/fd/{file_descriptor}".encode()
    try:
        libc.check_result(
            libc.library.inotify_add_watch(watch, path, _IN_MODIFY), "inotify_add_watch"
        )
    except OSError:
        os.close(watch)
        raise
    return watch


def consume_events(watch: int) -> bool:
    """Return whether the file has changed since the last call. The kernel merges equal events."""
    try:
        return bool(os.read(watch, 4096))
    except BlockingIOError:
        return False
