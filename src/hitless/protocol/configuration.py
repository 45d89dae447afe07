"""Reads TOML files into strict types, and defines the node agent's configuration."""

from pathlib import Path
from typing import Annotated, TypeVar

import msgspec

from hitless.rpc.tls import TlsConfig

T = TypeVar("T")
Name = Annotated[str, msgspec.Meta(pattern=r"\A[A-Za-z0-9][A-Za-z0-9_.-]{0,62}\Z")]
MAX_TOML_BYTES = 16 << 20


class ConfigurationError(ValueError):
    pass


class Strict(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """An immutable record whose decoder rejects unknown keys."""


def decode_toml(content: bytes, result_type: type[T], source: str) -> T:
    if len(content) > MAX_TOML_BYTES:
        raise ConfigurationError(f"{source}: {len(content)} bytes exceed {MAX_TOML_BYTES}")
    try:
        return msgspec.toml.decode(content.decode("utf-8-sig"), type=result_type)
    except (ValueError, RecursionError) as error:
        raise ConfigurationError(f"{source}: {error}") from None


def load_toml(path: str | Path, result_type: type[T]) -> T:
    try:
        with open(path, "rb") as file:
            content = file.read(MAX_TOML_BYTES + 1)
    except OSError as error:
        raise ConfigurationError(f"{path}: {error.strerror}") from None
    return decode_toml(content, result_type, str(path))


class HaproxyConfig(Strict, frozen=True):
    """An HAProxy that uses the node's certificate. The paths are spelled as in haproxy.cfg."""

    admin_socket: str  # A `stats socket` with `level admin`.
    certificate: str  # Its `crt`, which the node agent writes.
    authority: str = ""  # Its `ca-file`; by default `tls.authority`.


class NodeConfig(Strict, frozen=True):
    """The file of `hitless node serve`."""

    name: Name
    role: Name  # Selects the manifest's components.
    listen: str  # HOST:PORT on the management network.
    tls: TlsConfig
    release_key: str  # Path of the PEM public key that bundles must be signed with.
    initial_bundle: str  # Path of the bundle to run while state_directory names no release.
    service_config: str = ""  # Path that services receive in HITLESS_SERVICE_CONFIG.
    state_directory: str = "/var/lib/hitless"
    runtime_directory: str = "/run/hitless"  # Emptied by a reboot.
    boot_id_file: str = "/proc/sys/kernel/random/boot_id"
    variables: dict[str, str] = {}  # Further {placeholders} for the manifest's commands.
    # Each class gets a canary. By default it is derived from the hardware.
    hardware_class: Name | msgspec.UnsetType = msgspec.UNSET
    haproxy: HaproxyConfig | msgspec.UnsetType = msgspec.UNSET
