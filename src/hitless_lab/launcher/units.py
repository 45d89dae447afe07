"""What a node's init process runs: the content of its boot file."""

import math
import os

import msgspec

HIGHEST_PRIORITY_NICE = -10
_CONTROL_CPU_ROLES = ("control", "client", "network")
_SERVICES_PER_HOST = 4
_MIN_CONTROL_CPU_COUNT = 6
_OVERSUBSCRIPTION_RATIO = 4


class Unit(msgspec.Struct, frozen=True):
    name: str
    command: tuple[str, ...]
    environment: dict[str, str] = {}
    watchdog_s: float = 0  # Counts from the first sd_notify message.
    drain_signal: int = 0  # Before a reboot, makes it finish its requests and exit.


class BootFile(msgspec.Struct, frozen=True):
    name: str
    nice: int
    starts_sessions: bool  # At any time, as PostgreSQL does for each connection.
    cpus: list[int]
    environment: dict[str, str]
    sysctls: dict[str, int]
    boot_commands: list[tuple[str, ...]]
    units: list[Unit]


def count_cpus() -> int:
    return len(os.sched_getaffinity(0))


def compute_serving_nice(local_host_count: int) -> int:
    """Return the nice value of the processes that have finished starting.

    In production, the successors that start on one node cannot take another's CPUs. Here a weight
    that grows with the hosts for each CPU (by 1.25 for each nice level) keeps it so.
    """
    weight = max(1, local_host_count * _SERVICES_PER_HOST / count_cpus())
    return max(HIGHEST_PRIORITY_NICE, -round(math.log(weight, 1.25)))


def is_partitioned(local_host_count: int) -> bool:
    return local_host_count > count_cpus() >= 4 * _MIN_CONTROL_CPU_COUNT


def select_cpus(role: str, local_host_count: int) -> list[int]:
    """With more hosts than CPUs, a quarter of the CPUs stands for the other nodes' own machines.

    No weight would protect them, or the API's clients, from hundreds of real-time hypervisors.
    It is the last quarter, because the kernel gives the interrupt of a single-queue disk to the
    last CPU, and real-time threads there would delay every commit
    (journal/measurements/cpu-scheduling.md).

    `role` is a node's role, or "hypervisor", "guest" or "probe" for those processes.
    """
    cpus = sorted(os.sched_getaffinity(0))
    if not is_partitioned(local_host_count):
        return cpus
    control_count = len(cpus) // 4
    if role in _CONTROL_CPU_ROLES:
        return cpus[-control_count:]
    if local_host_count >= _OVERSUBSCRIPTION_RATIO * len(cpus):
        # A guest must not wait behind other hosts' hypervisors. It still competes with the agents.
        if role in ("hypervisor", "probe"):
            return cpus[: -2 * control_count]
        if role in ("guest", "storage"):
            return cpus[-2 * control_count : -control_count]
    return cpus[:-control_count]
