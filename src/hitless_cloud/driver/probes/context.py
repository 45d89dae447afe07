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


class ProbeGuest(msgspec.Struct, frozen=True):
    """The fields of the API's server that the probes use."""

    id: str
    floating_address: str


@dataclasses.dataclass(frozen=True)
class ProbeContext:
    database: Database
    open_change: OpenChange
    nodes: NodeApi
    prober: PacketProber
    measurements: Measurements = dataclasses.field(default_factory=Measurements)
    # By host, the probe guest that stays for the whole observation.
    residents: dict[str, ProbeGuest] = dataclasses.field(default_factory=dict)
