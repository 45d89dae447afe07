"""Keeps the pause away from a half delivered packet, since a reassembly queue does not move."""

import asyncio
import time
from pathlib import Path

from hitless_cloud.services.hypervisor.guest import Guest
from hitless_cloud.services.hypervisor.migration.sockets.checkpoint import NotTransferableError

_ARRIVAL_TIMEOUT_S = 1.0  # Then a fragment is taken as lost. Its packet stays queued for 30 s.
_POLL_INTERVAL_S = 0.01
_MAX_POSTPONEMENT_COUNT = 3  # A guest that keeps losing fragments must still migrate.


def count_incomplete_packets(guest: Guest) -> int:
    statistics = Path(f"/proc/{guest.pid}/net/sockstat").read_text()
    return int(statistics.partition("FRAG: inuse")[2].split()[0])


class FragmentWatch:
    """Serves all switchover attempts of one migration."""

    def __init__(self, guest: Guest) -> None:
        self._guest = guest
        self._lost_count = 0  # Incomplete packets that have outlasted a wait.
        self._postponement_count = 0

    async def wait_for_fragments(self) -> None:
        """Call before each attempt, while the guest runs."""
        if self._postponement_count >= _MAX_POSTPONEMENT_COUNT:
            return
        deadline = time.monotonic() + _ARRIVAL_TIMEOUT_S
        min_count = count_incomplete_packets(self._guest)
        while min_count > self._lost_count and time.monotonic() < deadline:
            await asyncio.sleep(_POLL_INTERVAL_S)
            min_count = min(min_count, count_incomplete_packets(self._guest))
        self._lost_count = min_count

    def check_reassembly(self) -> None:
        """Call in the pause. Raises NotTransferableError if a fragment may still arrive."""
        if (
            self._postponement_count < _MAX_POSTPONEMENT_COUNT
            and count_incomplete_packets(self._guest) > self._lost_count
        ):
            self._postponement_count += 1
            raise NotTransferableError("the guest has only some fragments of a packet")
