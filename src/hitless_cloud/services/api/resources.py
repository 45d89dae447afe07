"""The bodies of the tenant API. They validate requests and generate the OpenAPI document."""

import ipaddress
from typing import Annotated, Generic, Literal, TypeVar
from uuid import UUID

from msgspec import UNSET, Meta, UnsetType

from hitless.protocol.configuration import Name, Strict
from hitless_cloud.services.limits import MAX_MEMORY_MIB, MAX_RULE_COUNT, MAX_VOLUME_SIZE_GB

T = TypeVar("T")
NO_NUL = r"\A[^\x00]*\Z"  # PostgreSQL text cannot hold NUL.

Text = Annotated[str, Meta(max_length=255, pattern=NO_NUL)]
Label = Annotated[str, Meta(pattern=r"\A([A-Za-z0-9_.-]{1,63}=[^\x00]{0,255})?\Z")]
IdempotencyKey = Annotated[str, Meta(pattern=r"\A[!-~]{1,128}\Z")]
Priority = Annotated[int, Meta(ge=0, le=2**31 - 1)]
PortNumber = Annotated[int, Meta(ge=0, le=65535)]
SizeGb = Annotated[int, Meta(ge=1, le=MAX_VOLUME_SIZE_GB)]
Status = Literal["pending", "starting", "running", "exited", "lost"]


class Rule(Strict, frozen=True):
    protocol: Literal["tcp", "udp", "icmp"]
    port_min: PortNumber = 0
    port_max: PortNumber = 0
    source_network: Annotated[str, Meta(pattern=r"\A[0-9.]{7,15}/(0|[1-9][0-9]?)\Z")] = "0.0.0.0/0"

    def __post_init__(self) -> None:
        ports = f"port_min={self.port_min} and port_max={self.port_max}"
        if self.protocol == "icmp":
            if self.port_min or self.port_max:
                raise ValueError(f"{ports} must be 0 for icmp")
        elif not 1 <= self.port_min <= self.port_max:
            raise ValueError(f"{ports} must satisfy 1 <= port_min <= port_max")
        try:
            ipaddress.IPv4Network(self.source_network)
        except ValueError as error:
            raise ValueError(f"source_network is invalid: {error}") from None


Rules = Annotated[tuple[Rule, ...], Meta(max_length=MAX_RULE_COUNT)]


class ServerCreation(Strict, frozen=True):
    memory_mib: Annotated[int, Meta(ge=1, le=MAX_MEMORY_MIB)]
    name: Text = ""
    label: Label = ""
    priority: Priority = 0
    user_data: Annotated[str, Meta(max_length=4096, pattern=NO_NUL)] = ""
    pool: Name = "general"
    migratable: bool = True
    handoff: bool = True
    group_id: UUID | None = None
    volume_id: UUID | None = None
    volume_size_gb: SizeGb | None = None
    rules: Rules = ()
    host: Name | None = None

    def __post_init__(self) -> None:
        if self.volume_id is not None and self.volume_size_gb is not None:
            raise ValueError("volume_id and volume_size_gb exclude each other")


class ServerUpdate(Strict, frozen=True):
    name: Text | UnsetType = UNSET
    label: Label | UnsetType = UNSET
    priority: Priority | UnsetType = UNSET


class RulesUpdate(Strict, frozen=True):
    rules: Rules


class RuleSet(RulesUpdate, frozen=True):
    rules_revision: int
    rules_applied: bool


class Server(RuleSet, frozen=True):
    id: UUID
    name: str
    label: str
    priority: int
    revision: int
    status: Status
    memory_mib: int
    user_data: str
    pool: str
    migratable: bool
    handoff: bool
    group_id: UUID | None
    volume_id: UUID
    address: str
    floating_address: str


class VolumeCreation(Strict, frozen=True):
    size_gb: SizeGb
    name: Text = ""


class Volume(Strict, frozen=True):
    id: UUID
    name: str
    size_gb: int
    server_id: UUID | None


class GroupCreation(Strict, frozen=True):
    name: Text = ""
    scope: Literal["host", "rack"] = "host"


class Group(Strict, frozen=True):
    id: UUID
    name: str
    scope: Literal["host", "rack"]


class TenantUpdate(Strict, frozen=True):
    token: Annotated[str, Meta(pattern=r"\A[!-~]{16,256}\Z")]


class Tenant(Strict, frozen=True):
    name: str


class GuestPlacement(Strict, frozen=True):
    id: UUID
    tenant: str
    host: str | None
    status: Status | Literal["deleting"]
    memory_mib: int
    address: str
    floating_address: str


class MobilityUpdate(Strict, frozen=True):
    migratable: bool | UnsetType = UNSET
    handoff: bool | UnsetType = UNSET


class GuestMobility(Strict, frozen=True):
    id: UUID
    migratable: bool
    handoff: bool


class Health(Strict, frozen=True):
    status: Literal["ok"]


class NoParameters(Strict, frozen=True):
    pass


class PageQuery(Strict, frozen=True):
    limit: Annotated[int, Meta(ge=1, le=1000)] = 100
    after: UUID = UUID(int=0)


class Page(Strict, Generic[T], frozen=True):
    items: tuple[T, ...]
    next: UUID | None


class ErrorDetail(Strict, frozen=True):
    code: str
    message: str


class Error(Strict, frozen=True):
    error: ErrorDetail
