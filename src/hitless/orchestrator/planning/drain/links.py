"""The links that a migration crosses, and the bandwidth that it is admitted with."""

import functools
from typing import Literal, NamedTuple

from hitless.placement.model import Host

DEFAULT_LINK_MIB_PER_S = 1192.0  # 10 GbE, for a driver that reports no rate.


class Link(NamedTuple):
    """One direction of a host's interface or of a rack's uplink."""

    kind: Literal["host_out", "host_in", "rack_out", "rack_in"]
    name: str
    mib_per_s: float


Path = tuple[Link, ...]
_create_link = functools.lru_cache(maxsize=1 << 15)(Link)


def get_host_rate(host: Host) -> float:
    return host.migration_mib_per_s or DEFAULT_LINK_MIB_PER_S


def get_drain_rate(host: Host) -> float:
    """Return the rate from `host` to a similar host in any rack."""
    return min(get_host_rate(host), host.rack_uplink_mib_per_s or float("inf"))


def find_path(source: Host, destination: Host) -> Path:
    path = (
        _create_link("host_out", source.name, get_host_rate(source)),
        _create_link("host_in", destination.name, get_host_rate(destination)),
    )
    uplinks: Path = ()
    if source.rack != destination.rack:
        if source.rack_uplink_mib_per_s:
            uplinks += (_create_link("rack_out", source.rack, source.rack_uplink_mib_per_s),)
        if destination.rack_uplink_mib_per_s:
            uplinks += (
                _create_link("rack_in", destination.rack, destination.rack_uplink_mib_per_s),
            )
    return path + uplinks


def get_path_rate(path: Path) -> float:
    return min(link.mib_per_s for link in path)
