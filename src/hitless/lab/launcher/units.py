"""What a node's init process runs: the content of its boot file."""

import msgspec


class Unit(msgspec.Struct, frozen=True):
    name: str
    command: tuple[str, ...]
    environment: dict[str, str] = {}
    watchdog_s: float = 0  # Counts from the first sd_notify message.
    drain_signal: int = 0  # Before a reboot, makes it finish its requests and exit.


class BootFile(msgspec.Struct, frozen=True):
    name: str
    environment: dict[str, str]
    sysctls: dict[str, int]
    boot_commands: list[tuple[str, ...]]
    units: list[Unit]
