"""What the probes of one observation share."""

import dataclasses
from collections.abc import Callable
from contextlib import AbstractAsyncContextManager

import msgspec

from hitless.database.client import Connection, Database
from hitless.protocol.node_api import NodeApi
from hitless_cloud.driver.probes.measurements import Measurements
from hitless_cloud.driver.probes.packets import PacketProber

# Opens a transaction that cannot commit after a newer leader has started.
OpenChange = Callable[[], AbstractAsyncContextManager[Connection]]


class ProbeRule(msgspec.Struct, frozen=True):
    protocol: str
    port_min: int = 0
    port_max: int = 0
    source_network: str = "0.0.0.0/0"


class ProbeGuest(msgspec.Struct, frozen=True):
    """The addresses that the API has assigned, and the fields that were requested."""

    id: str
    address: str
    floating_address: str
    memory_mib: int
    rules: frozenset[ProbeRule] = frozenset()
    volume_size_gb: int = 1
    group_id: str | None = None


@dataclasses.dataclass(frozen=True)
class ProbeContext:
    database: Database
    open_change: OpenChange
    nodes: NodeApi
    prober: PacketProber
    measurements: Measurements = dataclasses.field(default_factory=Measurements)
    # By host, the probe guest that stays for the whole observation.
    residents: dict[str, ProbeGuest] = dataclasses.field(default_factory=dict)
