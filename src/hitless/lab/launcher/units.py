"""What a node's init process runs: the content of its boot file."""

import msgspec

# In production, hundreds of hosts that start processes at once cannot take the CPUs of the nodes
# that serve them all, or of the clients. In the lab, a priority keeps it so.
SHARED_NODE_NICE = -10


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
