"""Finds the hosts and racks whose migrations are much slower than the others'.

A slow migration makes both of its ends suspects, and a normal one clears both. A suspect that is
slow with several peers explains their samples (journal/design/slow-paths.md).
"""

import collections
import dataclasses
import statistics

from hitless.placement.model import Host

SLOW_FACTOR = 3.0  # Of the typical slowdown. A second move of a guest costs only a factor of 2.
MIN_DELAY_S = 2.0  # A shorter excess is noise, however small the guest.
MAX_SAMPLE_AGE_S = 600.0  # An avoided host gives no sample, so it is then tried again.
# One stall of the whole cloud delays several migrations of a healthy source, but only once.
MIN_SLOW_SOURCE_S = 30.0
_NORMAL_FACTOR = 1.5
_MAX_FACTOR_COUNT = 16  # Of one suspect, whose single samples differ by a factor of 3.
_MIN_PEER_COUNT = 3
_MIN_TYPICAL_SAMPLE_COUNT = 8
_MAX_TYPICAL_SAMPLE_COUNT = 256


@dataclasses.dataclass
class _Suspicion:
    first_time: float
    latest_time: float
    factors: collections.deque[float] = dataclasses.field(
        default_factory=lambda: collections.deque(maxlen=_MAX_FACTOR_COUNT)
    )
    paths: set[tuple[str, str]] = dataclasses.field(default_factory=set)  # Own host, and peer.

    @property
    def factor(self) -> float:
        return statistics.median(self.factors)


class Speeds:
    def __init__(self) -> None:
        self._slowdowns: dict[float, collections.deque[float]] = {}  # By the path's nominal rate.
        self._typical_slowdowns: dict[float, float] = {}
        self._hosts: dict[str, _Suspicion] = {}
        self._racks: dict[str, _Suspicion] = {}
        self._rack_names: dict[str, str] = {}  # By host.
        self._slow_hosts: dict[str, _Suspicion] = {}
        self._slow_racks: dict[str, _Suspicion] = {}
        self.loss_times: dict[str, float] = {}  # By rack: when its guests last lost packets.

    def is_calibrated(self, path_mib_per_s: float) -> bool:
        return path_mib_per_s in self._typical_slowdowns

    def compute_factor(self, path_mib_per_s: float, expected_s: float, elapsed_s: float) -> float:
        """Return how many times slower than typical a migration is. Within the noise, that is 1."""
        typical_s = expected_s * self._typical_slowdowns.get(path_mib_per_s, 1)
        return elapsed_s / typical_s if elapsed_s - typical_s >= MIN_DELAY_S else 1

    def is_normal(self, path_mib_per_s: float, expected_s: float, elapsed_s: float) -> bool:
        """Whether a migration clears its hosts. A short one can be neither slow nor normal."""
        typical_s = expected_s * self._typical_slowdowns.get(path_mib_per_s, 1)
        return elapsed_s <= _NORMAL_FACTOR * typical_s

    def add_completion(self, path_mib_per_s: float, expected_s: float, elapsed_s: float) -> None:
        """Learn the typical slowdown, which is above 1 where the engine cannot fill the link."""
        slowdowns = self._slowdowns.setdefault(
            path_mib_per_s, collections.deque(maxlen=_MAX_TYPICAL_SAMPLE_COUNT)
        )
        slowdowns.append(elapsed_s / expected_s)
        if len(slowdowns) >= _MIN_TYPICAL_SAMPLE_COUNT:
            self._typical_slowdowns[path_mib_per_s] = max(statistics.median(slowdowns), 1)

    def add_sample(self, source: Host, destination: Host, factor: float, now: float) -> None:
        is_changed = False
        for host, peer in ((source, destination), (destination, source)):
            self._rack_names[host.name] = host.rack
            subjects = [(self._hosts, host.name)]
            if host.rack != peer.rack:
                subjects.append((self._racks, host.rack))
            for suspicions, name in subjects:
                if factor < SLOW_FACTOR:
                    is_changed |= suspicions.pop(name, None) is not None
                    continue
                suspicion = suspicions.setdefault(name, _Suspicion(now, now))
                suspicion.latest_time = now
                suspicion.factors.append(factor)
                is_changed |= (host.name, peer.name) not in suspicion.paths
                suspicion.paths.add((host.name, peer.name))
        if is_changed:
            self._assign_blame()

    def expire_samples(self, now: float) -> None:
        for suspicions in (self._hosts, self._racks):
            expired = [k for k, v in suspicions.items() if now - v.latest_time > MAX_SAMPLE_AGE_S]
            for name in expired:
                del suspicions[name]
            if expired:
                self._assign_blame()
        losses = self.loss_times.items()
        self.loss_times = {rack: time for rack, time in losses if now - time <= MAX_SAMPLE_AGE_S}

    def is_slow(self, host: Host) -> bool:
        rack = host.rack
        return host.name in self._slow_hosts or rack in self._slow_racks or rack in self.loss_times

    def list_slow_names(self) -> tuple[list[str], list[str]]:
        """Return those of the hosts, and those of the racks."""
        return list(self._slow_hosts), list(self._slow_racks | self.loss_times)

    def get_factor(self, host: Host) -> float:
        suspicion = self._slow_hosts.get(host.name) or self._slow_racks.get(host.rack)
        return suspicion.factor if suspicion else 1

    def get_confirmed_factor(self, host: Host) -> float:
        """Like `get_factor`, but 1 for a host that may only have had a slow peer."""
        own = self._hosts.get(host.name)
        is_confirmed = host.rack in self._slow_racks or (own and len(own.paths) >= _MIN_PEER_COUNT)
        return self.get_factor(host) if is_confirmed else 1

    def is_slow_source(self, host: Host) -> bool:
        """Whether no other destination would help, for longer than one stall explains."""
        own = self._hosts.get(host.name)
        return bool(
            own
            and (host.rack in self._slow_racks or len(own.paths) >= _MIN_PEER_COUNT)
            and own.latest_time - own.first_time >= MIN_SLOW_SOURCE_S
        )

    def describe_host(self, host: Host) -> str:
        """Return "" unless `host` is slow."""
        if suspicion := self._slow_racks.get(host.rack):
            return f"rack {host.rack} migrates {suspicion.factor:.0f} times slower than the others"
        if suspicion := self._slow_hosts.get(host.name):
            return f"{host.name} migrates {suspicion.factor:.0f} times slower than the others"
        return f"guests in rack {host.rack} lose packets" * (host.rack in self.loss_times)

    def _assign_blame(self) -> None:
        culprits = {
            name for name, item in self._hosts.items() if len(item.paths) >= _MIN_PEER_COUNT
        }

        racks = self._rack_names
        culprit_racks = {
            name
            for name, item in self._racks.items()
            if len({host for host, _ in item.paths}) >= 2
            and len({racks[peer] for _, peer in item.paths}) >= 2
        }

        def list_unexplained(suspicion: _Suspicion) -> list[tuple[str, str]]:
            return [
                (host, peer)
                for host, peer in suspicion.paths
                if racks[host] in culprit_racks
                or not (peer in culprits or racks[peer] in culprit_racks)
            ]

        self._slow_hosts = {
            name: item
            for name, item in self._hosts.items()
            if name in culprits or list_unexplained(item)
        }
        self._slow_racks = {}
        for name, item in self._racks.items():
            paths = list_unexplained(item)
            if len({host for host, _ in paths}) >= 2 and len({peer for _, peer in paths}) >= 2:
                self._slow_racks[name] = item
