"""The size of this process's table of file descriptors."""

import fcntl
import os
import resource


def reserve_descriptors(count: int) -> None:
    """Grow the table now. Once a thread exists, each growth waits for an RCU grace period."""
    limit, _ = resource.getrlimit(resource.RLIMIT_NOFILE)
    os.close(fcntl.fcntl(0, fcntl.F_DUPFD, min(count, limit) - 1))
