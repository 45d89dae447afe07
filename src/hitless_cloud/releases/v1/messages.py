"""Message formats of release 1, for the neutral types that have changed since.

ReportGuests has only a list of GuestReports. Anything else that it carries has the same form,
with a reserved `migration_id` and its content in `detail`. A conductor reads one kind per request.
WatchRoutes and RouteState have no pages, and HostState has no copies ahead.
"""

import uuid
from typing import Literal

import msgspec

from hitless.protocol.configuration import Strict
from hitless_cloud.compat.codec import ABSENT, Codec, Format, Formats
from hitless_cloud.compat.membership import HostHeartbeat, HostHeartbeatReply
from hitless_cloud.services import messages as neutral
from hitless_cloud.services.hypervisor.messages import CopyAhead
from hitless_cloud.services.messages import GuestReport

_State = Literal["running", "incoming", "departed", "exited"]
_UNLISTED_ID, _UNLISTED_COPY_ID, _VOLUME_USAGE_ID = "unlisted", "unlisted-copy", "volume-usage"
_EVENT_FORMS: dict[neutral.EventKind, tuple[_State, str]] = {
    "start_failed": ("departed", "start-failed"),
    "not_started": ("departed", "not-started"),
    "absent": ("exited", "absent"),
    "ended": ("exited", "ended"),
}
_EVENT_KINDS = {reserved_id: kind for kind, (_, reserved_id) in _EVENT_FORMS.items()}


class ReportGuests(Strict, frozen=True):
    guests: tuple[GuestReport, ...]
    erased_volume_ids: tuple[str, ...] = ()


class HostState(Strict, frozen=True):
    revision: int
    guests: tuple[neutral.GuestSpec, ...]
    erased_volumes: tuple[neutral.VolumeSpec, ...] = ()


class WatchRoutes(Strict, frozen=True):
    after_revision: int


class RouteState(Strict, frozen=True):
    revision: int
    routes: tuple[neutral.Route, ...]
    draining: bool = False
    gateways: tuple[neutral.Gateway, ...] = ()


def _build_report(guest_id: str, state: _State, reserved_id: str, detail: str = "") -> GuestReport:
    migration = neutral.MigrationReport(reserved_id, "finished", detail=detail)
    return GuestReport(guest_id, state, migration=migration)


def _encode_json(value: object) -> str:
    return "" if value is None else msgspec.json.encode(value).decode()


def _encode_guests(report: neutral.ReportGuests) -> ReportGuests:
    changes = report.guests or report.erased_volume_ids or report.events
    kinds = (changes, report.unlisted_guests, report.volume_usage, report.unlisted_copy)
    if sum(map(bool, kinds)) > 1:
        raise ValueError(f"versions 1 to 4 cannot carry these fields in one request: {report}")
    guests = [
        *report.guests,
        *(_build_report(event.guest_id, *_EVENT_FORMS[event.kind]) for event in report.events),
        *(
            _build_report(guest.guest_id, "running", _UNLISTED_ID, _encode_json(guest.spec))
            for guest in report.unlisted_guests
        ),
    ]
    if usage := report.volume_usage:
        no_guest = str(uuid.UUID(int=0))
        guests.append(_build_report(no_guest, "departed", _VOLUME_USAGE_ID, _encode_json(usage)))
    if copy := report.unlisted_copy:
        guests.append(
            _build_report(copy.guest_id, "incoming", _UNLISTED_COPY_ID, copy.migration_id)
        )
    return ReportGuests(tuple(guests), report.erased_volume_ids)


def _decode_guests(report: ReportGuests) -> neutral.ReportGuests:
    guests, events, unlisted_guests, usage, copy = [], [], [], None, None
    for guest in report.guests:
        reserved_id = guest.migration.migration_id if guest.migration else ""
        detail = guest.migration.detail if guest.migration else ""
        if reserved_id in _EVENT_KINDS:
            events.append(neutral.GuestEvent(guest.guest_id, _EVENT_KINDS[reserved_id]))
        elif reserved_id == _UNLISTED_ID:
            spec = msgspec.json.decode(detail, type=neutral.GuestSpec) if detail else None
            unlisted_guests.append(neutral.UnlistedGuest(guest.guest_id, spec))
        elif reserved_id == _VOLUME_USAGE_ID:
            usage = msgspec.json.decode(detail, type=neutral.VolumeUsage)
        elif reserved_id == _UNLISTED_COPY_ID:
            copy = neutral.UnlistedCopy(guest.guest_id, detail)
        else:
            guests.append(guest)
    return neutral.ReportGuests(
        tuple(guests), report.erased_volume_ids, tuple(events), tuple(unlisted_guests), usage, copy
    )


def check_no_copy_ahead(state: neutral.HostState) -> None:
    if state.ahead_migration_ids:
        raise ValueError(f"versions 1 to 5 have no ahead_migration_ids={state.ahead_migration_ids}")


def _encode_host(state: neutral.HostState) -> HostState:
    check_no_copy_ahead(state)
    return HostState(state.revision, state.guests, state.erased_volumes)


def _decode_host(state: HostState) -> neutral.HostState:
    return neutral.HostState(state.revision, state.guests, state.erased_volumes)


def _encode_watch(request: neutral.WatchRoutes) -> WatchRoutes:
    if request.after_address:
        raise ValueError(f"versions 1 to 4 have no page after_address={request.after_address!r}")
    return WatchRoutes(request.after_revision)


def _decode_watch(request: WatchRoutes) -> neutral.WatchRoutes:
    return neutral.WatchRoutes(request.after_revision)


def check_routes_complete(state: neutral.RouteState) -> None:
    if state.has_more:
        raise ValueError("versions 1 to 4 have no RouteState with has_more=True")


def _encode_routes(state: neutral.RouteState) -> RouteState:
    check_routes_complete(state)
    return RouteState(state.revision, state.routes, state.draining, state.gateways)


def _decode_routes(state: RouteState) -> neutral.RouteState:
    return neutral.RouteState(state.revision, state.routes, state.draining, state.gateways)


FORMATS: Formats = {
    neutral.HostState: Format(HostState, _encode_host, _decode_host),
    neutral.WatchRoutes: Format(WatchRoutes, _encode_watch, _decode_watch),
    neutral.RouteState: Format(RouteState, _encode_routes, _decode_routes),
    CopyAhead: ABSENT,
    HostHeartbeat: ABSENT,
    HostHeartbeatReply: ABSENT,
    neutral.ReportGuests: Format(ReportGuests, _encode_guests, _decode_guests),
}
CODEC = Codec({1: FORMATS})
