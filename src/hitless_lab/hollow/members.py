"""The members of a hollow host. Each has a real link, and reports all requested work as done."""

import asyncio
import secrets
import ssl
from collections.abc import Collection

from hitless.protocol.node_api import ProcessStatus
from hitless.rpc.peer import RemoteError
from hitless.rpc.tasks import TaskSet
from hitless_cloud.compat.codec import Codec
from hitless_cloud.compat.link import ConductorLink
from hitless_cloud.compat.membership import NodeDescription, Registration
from hitless_cloud.services import messages
from hitless_cloud.services.messages import GuestReport, GuestSpec, MigrationReport
from hitless_cloud.services.retry import repeat_forever


def build_guest_report(
    host: str, guest: GuestSpec, ahead_migration_ids: Collection[str] = ()
) -> GuestReport:
    """Return what `host` would report once it has done what `guest` asks for."""
    if (migration := guest.migration) is None:
        return GuestReport(guest.guest_id, "deleted" if guest.state == "deleted" else "running")
    is_source, migration_id = migration.source == host, migration.migration_id
    has_switched = migration.phase in ("switched", "completed")
    match migration.phase:
        case "preparing" | "copying" | "aborting" if not is_source:
            report = MigrationReport(migration_id, "listening")
            return GuestReport(guest.guest_id, "incoming", migration=report)
        case "preparing":
            return GuestReport(guest.guest_id, "running")
        case "copying" if migration_id in ahead_migration_ids:
            report = MigrationReport(migration_id, "listening")
        case "copying" | "switched":
            report, has_switched = MigrationReport(migration_id, "switched"), True
        case "aborting":
            report = MigrationReport(migration_id, "aborted", reason="cancelled")
        case _:
            report = MigrationReport(migration_id, "finished")
    has_departed = is_source == has_switched
    return GuestReport(guest.guest_id, "departed" if has_departed else "running", migration=report)


class HollowMember:
    def __init__(
        self,
        node: NodeDescription,
        component: str,
        release: str,
        codec: Codec,
        conductors: dict[str, str],
        context: ssl.SSLContext,
        relay_path: str | None,
    ) -> None:
        self.release = release
        self.incarnation = f"{node.name}:{secrets.token_hex(8)}:{self.release}"
        registration = Registration(node, component, self.incarnation, codec.newest_version, False)
        self.link = ConductorLink(conductors, context, registration, codec, relay_path)
        self.link.start()
        self._host, self._component = node.name, component
        self._is_serving = False
        self._revision = -1
        self._guest_reports: set[GuestReport] = set()
        self._rules_revisions: set[tuple[str, int]] = set()
        self._unsent_guests: dict[str, GuestReport] = {}
        self._unsent_volume_ids: set[str] = set()
        self._unsent_rules: dict[str, int] = {}
        self._report_due = asyncio.Event()
        self._tasks = TaskSet()

    def get_status(self) -> ProcessStatus:
        fields = (self._component, self.release, self.incarnation, 0)
        return ProcessStatus(*fields, "serving" if self._is_serving else "idle")

    def start_serving(self) -> None:
        self._is_serving = True
        if self._component == "compute_agent":
            self._tasks.spawn(repeat_forever(self._watch_guests))
            self._tasks.spawn(repeat_forever(self._send_report))
        elif self._component == "network_agent":
            self._tasks.spawn(repeat_forever(self._watch_ports))
            self._tasks.spawn(repeat_forever(self._send_report))
        else:
            self._revision = 0  # It watches nothing.

    async def find_problems(self) -> list[str]:
        return ["no conductor has sent the desired state"] if self._revision < 0 else []

    async def close(self) -> None:
        await self._tasks.cancel()
        await self.link.close()

    async def _watch_guests(self) -> None:
        state = await self.link.call(messages.WatchHost(self._revision))
        if state.revision > self._revision:
            reports = {
                build_guest_report(self._host, guest, state.ahead_migration_ids)
                for guest in state.guests
            }
            self._unsent_guests |= {item.guest_id: item for item in reports - self._guest_reports}
            self._unsent_volume_ids.update(volume.volume_id for volume in state.erased_volumes)
            self._revision, self._guest_reports = state.revision, reports
            self._report_due.set()

    async def _watch_ports(self) -> None:
        state = await self.link.call(messages.WatchPorts(self._revision))
        if state.revision > self._revision:
            revisions = {(port.guest_id, port.rules_revision) for port in state.ports}
            # Like a real agent, since an incoming port may belong to a new migration.
            incoming = {
                (port.guest_id, port.rules_revision) for port in state.ports if port.incoming
            }
            self._unsent_rules.update(revisions - self._rules_revisions | incoming)
            self._revision, self._rules_revisions = state.revision, revisions
            self._report_due.set()

    async def _send_report(self) -> None:
        """Like a real agent, it goes on watching while a report is unanswered."""
        guests, volume_ids, rules = (
            dict(self._unsent_guests),
            set(self._unsent_volume_ids),
            self._unsent_rules,
        )
        if guests or volume_ids:
            await self.link.call(messages.ReportGuests(tuple(guests.values()), tuple(volume_ids)))
            self._unsent_guests = dict(self._unsent_guests.items() - guests.items())
            self._unsent_volume_ids -= volume_ids
        elif rules:
            self._unsent_rules = {}
            try:
                await self.link.call(messages.ReportPorts(rules))
            except RemoteError:
                self._unsent_rules = rules | self._unsent_rules
                raise
        else:
            self._report_due.clear()
            await self._report_due.wait()
