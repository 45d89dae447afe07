"""What the guests' users see during an upgrade."""

import contextlib
import itertools
import secrets
import time

from tests.libvirt.cluster import GUESTS
from tests.openstack.guests import WRITE_PORT
from tests.openstack.probes import GuestProbe

WRITE_INTERVAL_S = 0.25
WRITE_TIMEOUT_S = 120


class TimedProbe(GuestProbe):
    def __init__(self, guest):
        super().__init__(guest)
        self.write_durations_s = []

    def get_longest_silence_s(self):
        """Return the longest time between two replies to pings."""
        times = sorted(self.ping_times[index] + item for index, item in self.round_trips_s.items())
        return max(end - start for start, end in itertools.pairwise(times))

    def _write(self):
        with self._open_connection(WRITE_PORT, WRITE_TIMEOUT_S) as exchange_line:
            for sector in self.iterate(WRITE_INTERVAL_S):
                text, started_at = secrets.token_hex(16), time.monotonic()
                self.boot_ids.add(exchange_line(f"{sector} {text}"))
                self.acknowledged_writes.append(text)
                self.write_durations_s.append(time.monotonic() - started_at)


@contextlib.contextmanager
def probe_guests(cluster, title):
    """Print the figures, and check that no guest has restarted or lost a connection or a write."""
    probes, started_at = [TimedProbe(guest) for guest in GUESTS], time.monotonic()
    with contextlib.ExitStack() as stack:
        for probe in probes:
            stack.enter_context(probe)
        yield
        duration_s = time.monotonic() - started_at
        time.sleep(2)
    silences_s = sorted(probe.get_longest_silence_s() for probe in probes)
    writes_s = [item for probe in probes for item in probe.write_durations_s]
    print(
        f"\n{title}: {duration_s:.0f} s;"
        f" {sum(len(probe.get_lost_ping_times()) for probe in probes)}"
        f" of {sum(len(probe.ping_times) for probe in probes)} pings lost;"
        f" a guest's longest silence {silences_s[len(probes) // 2]:.2f} s (median),"
        f" {silences_s[-1]:.2f} s (maximum); {len(writes_s)} synced writes,"
        f" {sum(item > 1 for item in writes_s)} over 1 s, the longest {max(writes_s):.1f} s",
        flush=True,
    )
    for probe in probes:
        assert probe.failures == []
        assert len(probe.boot_ids) == 1, f"{probe.guest} has restarted"
        assert probe.find_lost_writes(cluster) == [], probe.guest
