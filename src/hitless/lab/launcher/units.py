"""What a node's init process runs: the content of its boot file."""

import math

import msgspec

HIGHEST_PRIORITY_NICE = -10
_UNWEIGHTED_HOST_COUNT = 8


class Unit(msgspec.Struct, frozen=True):
    name: str
    command: tuple[str, ...]
    environment: dict[str, str] = {}
    watchdog_s: float = 0  # Counts from the first sd_notify message.
    drain_signal: int = 0  # Before a reboot, makes it finish its requests and exit.


class BootFile(msgspec.Struct, frozen=True):
    name: str
    nice: int
    environment: dict[str, str]
    sysctls: dict[str, int]
    boot_commands: list[tuple[str, ...]]
    units: list[Unit]


def compute_shared_nice(local_host_count: int) -> int:
    """Return the nice value of the nodes that serve all hosts.

    In production, hosts that start processes at once cannot take those nodes' CPUs. Here a weight
    that grows with the number of hosts (by 1.25 for each nice level) keeps it so.
    """
    weight = max(1, local_host_count / _UNWEIGHTED_HOST_COUNT)
    return max(HIGHEST_PRIORITY_NICE, -round(math.log(weight, 1.25)))
