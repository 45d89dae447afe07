"""Which optional capabilities a driver has, and which ones a release needs."""

from collections.abc import Collection, Iterable, Iterator
from typing import Literal

from hitless.orchestrator import driver as protocols
from hitless.placement.model import Host
from hitless.protocol.configuration import ConfigurationError
from hitless.protocol.manifest import Manifest

Capability = Literal["members", "schema", "cordon", "hosts", "migration", "copy_ahead", "evidence"]


def _list_methods(protocol: type) -> tuple[str, ...]:
    return tuple(name for name in vars(protocol) if not name.startswith("_"))


CORE_METHODS = _list_methods(protocols.CoreDriver)
CAPABILITY_METHODS: dict[Capability, tuple[str, ...]] = {
    "members": _list_methods(protocols.MembersCapability),
    "schema": _list_methods(protocols.SchemaCapability),
    "cordon": _list_methods(protocols.CordonCapability),
    "hosts": _list_methods(protocols.HostsCapability),
    "migration": _list_methods(protocols.MigrationCapability),
    "copy_ahead": _list_methods(protocols.CopyAheadCapability),
    "evidence": _list_methods(protocols.EvidenceCapability),
}
_PREREQUISITES: dict[Capability, Capability] = {  # Each precedes its prerequisite.
    "copy_ahead": "migration",
    "migration": "hosts",
    "hosts": "cordon",
}


def detect_capabilities(driver: object) -> frozenset[Capability]:
    """Raises ConfigurationError if `driver` has only a part of the core or of a capability."""
    capabilities = {
        capability
        for capability, methods in CAPABILITY_METHODS.items()
        if any(hasattr(driver, method) for method in methods)
    }
    for capability, prerequisite in _PREREQUISITES.items():
        if capability in capabilities:
            capabilities.add(prerequisite)
    required = {"the core": CORE_METHODS} | {
        f"the capability {item!r}": CAPABILITY_METHODS[item] for item in sorted(capabilities)
    }
    for group, names in required.items():
        if missing := [name for name in names if not hasattr(driver, name)]:
            raise ConfigurationError(
                f"{type(driver).__name__} needs {group}, and lacks {', '.join(missing)}"
            )
    return frozenset(capabilities)


def describe_missing(capability: Capability) -> str:
    return f"needs the capability {capability!r}, which the driver lacks"


def find_capability_problems(
    manifest: Manifest, capabilities: Collection[Capability], hosts: Iterable[Host]
) -> list[str]:
    return [
        f"{cause} {describe_missing(capability)}"
        for capability, cause in _list_requirements(manifest, hosts)
        if capability not in capabilities
    ]


def _list_requirements(
    manifest: Manifest, hosts: Iterable[Host]
) -> Iterator[tuple[Capability, str]]:
    if manifest.schema_steps:
        yield "schema", f"its schema step {manifest.schema_steps[0].name}"
    if manifest.reboot:
        yield "cordon", "its [reboot] table"
    for role in manifest.roles:
        if role.runs_guests:
            yield "hosts", f"runs_guests of its role {role.name}"
    for host in hosts:
        if any(not guest.handoff or manifest.requires_reboot(host.name) for guest in host.guests):
            yield "migration", f"the drain of {host.name}"
            return
