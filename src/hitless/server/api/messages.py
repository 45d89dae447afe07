"""The bodies of the operator API. Requests and replies are JSON; errors are `ErrorReply`."""

from typing import Annotated, Literal

import msgspec
from msgspec import UNSET, UnsetType

from hitless.orchestrator.driver import Blocker
from hitless.orchestrator.model.policy import (
    AheadCount,
    Blackouts,
    Budgets,
    Duration,
    FailureBudget,
    HostCount,
    Periods,
    Policy,
    Ratio,
    Stages,
    ThrottleRatio,
    UnixTime,
    UnmigratableGuests,
)
from hitless.orchestrator.model.selectors import SelectorText
from hitless.protocol.configuration import Name, Strict
from hitless.server.config import Role

# "OPERATION_ID:SEQUENCE" of the status that a command refers to. An older server ignores a header.
OBSERVED_HEADER = "X-Hitless-Observed"
MAX_TEXT_LENGTH = 1024  # Of every string in a request.
Text = Annotated[str, msgspec.Meta(max_length=MAX_TEXT_LENGTH)]
ErrorCode = Literal[
    "invalid_request",
    "unauthenticated",
    "forbidden",
    "not_found",
    "refused",
    "blocked",
    "rate_limited",
    "not_leader",
    "unavailable",
]
HostAction = Literal[
    "cordon",
    "uncordon",
    "drain",
    "defer",
    "undefer",
    "postpone-reboot",
    "unpostpone-reboot",
    "reboot",
]


class ErrorReply(msgspec.Struct, frozen=True):
    code: ErrorCode
    message: str
    blockers: tuple[Blocker, ...] = ()


class LeaderReply(msgspec.Struct, frozen=True):
    name: str
    url: str
    epoch: int


class ReleaseRequest(Strict, frozen=True):
    release: Name


class CheckRequest(Strict, frozen=True):
    release: Name | None = None  # Without one, only the fleet is checked.


class ApplyRequest(Strict, frozen=True):
    release: Name
    policy: Policy = msgspec.field(default_factory=Policy)
    fingerprint: Text = ""  # Of a reviewed plan; the request is refused if that plan is stale.
    # A server of 0.2.1 rejects these keys, so they are sent only if they are given.
    ticket: Text | UnsetType = UNSET  # By default, that of the operation that this one replaces.
    comment: Text | UnsetType = UNSET


class RollbackRequest(Strict, frozen=True):
    policy: Policy = msgspec.field(default_factory=lambda: Policy(soak_s=0))
    fingerprint: Text = ""
    ticket: Text | UnsetType = UNSET  # By default, the upgrade's.
    comment: Text | UnsetType = UNSET


class PauseRequest(Strict, frozen=True):
    comment: Text = ""


class PolicyChange(Strict, frozen=True):
    """A field that is None keeps its value. `window_s` counts from `start_time`, or else now."""

    max_hosts_in_maintenance: HostCount | None = None
    max_hosts_in_maintenance_per_rack: HostCount | None = None
    soak_s: Duration | None = None
    window_s: Duration | None = None
    max_throttle_ratios: dict[str, ThrottleRatio] | None = None
    max_deferred_hosts: FailureBudget | UnsetType | None = UNSET
    ramp_s: Duration | UnsetType | None = UNSET
    copy_ahead_hosts: AheadCount | UnsetType | None = UNSET
    create_reserve_ratio: Ratio | UnsetType | None = UNSET
    start_time: UnixTime | UnsetType | None = UNSET
    schedule: Periods | UnsetType | None = UNSET
    hosts: SelectorText | UnsetType | None = UNSET
    stages: Stages | UnsetType | None = UNSET
    budgets: Budgets | UnsetType | None = UNSET
    postpone_reboots: bool | UnsetType | None = UNSET  # Only false is accepted.
    blackouts: Blackouts | UnsetType | None = UNSET  # Others stay. No period removes a subject.
    notice_s: Duration | UnsetType | None = UNSET
    unmigratable_guests: UnmigratableGuests | UnsetType | None = UNSET

    def get_changes(self) -> dict[str, object]:
        fields = msgspec.structs.asdict(self)
        return {name: value for name, value in fields.items() if value not in (None, UNSET)}


class HostsRequest(Strict, frozen=True):
    hosts: Annotated[tuple[Text, ...], msgspec.Meta(min_length=1)]


class LabelsRequest(Strict, frozen=True):
    nodes: Annotated[tuple[Text, ...], msgspec.Meta(min_length=1)]
    # A value of null removes that label.
    labels: Annotated[dict[Text, Text | None], msgspec.Meta(min_length=1, max_length=32)]


class RemoveHostRequest(Strict, frozen=True):
    powered_off: bool = False


class RemoveHostReply(msgspec.Struct, frozen=True, omit_defaults=True):
    guest_ids: tuple[str, ...]
    listing_error: str = ""  # If set, `guest_ids` are the last known ones, and others may exist.


class CheckReply(msgspec.Struct, frozen=True):
    blockers: tuple[Blocker, ...]


class RemoveUploadReply(msgspec.Struct, frozen=True):
    was_uploaded: bool


class UserStatus(msgspec.Struct, frozen=True):
    name: str
    role: Role
    expires_at: float | None  # A Unix time.
    digest_prefix: str  # Of `token_sha256`. It tells one user's tokens apart.


class UsersReply(msgspec.Struct, frozen=True):
    server: str
    users: list[UserStatus]  # One for each token.
    error: str  # Why the server has refused the latest change of its configuration file.
