"""The compute agent's service: it follows the conductor and the hypervisor, and reports changes.

It keeps nothing on disk. A guest that the desired state does not list keeps running and is
reported.
"""

import asyncio
from collections.abc import Mapping

from hitless.protocol.service import ServiceContext, StoredEntry
from hitless.rpc.backoff import Backoff
from hitless.rpc.peer import RemoteError
from hitless.rpc.tasks import run_concurrently, wait_for_event
from hitless_cloud.compat.codec import Codec
from hitless_cloud.compat.member import retry_until_answered
from hitless_cloud.services.checks import CONVERGENCE_TIMEOUT_S, GUESTS_QUERY, answer_check
from hitless_cloud.services.compute.guest import GuestController
from hitless_cloud.services.compute.guest_specs import GuestSpecFiles
from hitless_cloud.services.compute.host import (
    HostServices,
    build_copy_refusal,
    build_migration_end,
)
from hitless_cloud.services.hypervisor.messages import DeleteGuest, WatchGuests
from hitless_cloud.services.messages import (
    ABORTED_CODE,
    COMPLETED_CODE,
    REVISION_STEP,
    GuestEvent,
    GuestReport,
    HostState,
    MigrationPhase,
    ReportGuests,
    UnlistedCopy,
    VolumeSpec,
    VolumeUsage,
    WatchHost,
)
from hitless_cloud.services.retry import repeat_forever
from hitless_cloud.services.service import AgentBase, adopt_listener
from hitless_cloud.services.storage.messages import EraseVolume

_MIN_UNLISTED_DELAY_S, _MAX_UNLISTED_DELAY_S = 0.5, 60.0
# For an unlisted guest whose migration has not ended here. Only its source forwards its packets.
_MAX_ARRIVAL_DELAY_S = 1.0
# Two recoveries of one backup differ only by the microseconds between them.
_MIN_REVISION_JUMP = 1 << 16
_USAGE_RETRY_DELAY_S = 2.0
_RELAY_KEY = "relay"
_RETURN_INTERVAL_S = _UNLISTED_COPY_INTERVAL_S = 5.0
_FINAL_PHASES: dict[str, MigrationPhase] = {ABORTED_CODE: "aborted", COMPLETED_CODE: "completed"}


def _may_be_ignored(report: GuestReport | GuestEvent) -> bool:
    """Return whether a conductor can acknowledge `report`, and go on listing the guest here.

    A guest that is given back can be placed here again. A departure by a lost migration counts only
    once the destination has reported.
    """
    if isinstance(report, GuestEvent):
        return report.kind == "not_started"
    return report.migration is None and report.state == "departed"


def _is_exit(report: GuestReport | GuestEvent) -> bool:
    if isinstance(report, GuestEvent):
        return report.kind in ("absent", "ended")
    return report.state == "exited"


class ComputeAgent(AgentBase):
    is_relay = True

    def __init__(self, context: ServiceContext, codec: Codec) -> None:
        super().__init__(context, codec)
        self._host = HostServices(self)
        self._revision = -1
        self._state_known = asyncio.Event()
        self._controllers: dict[str, GuestController] = {}
        self._published: dict[str, GuestReport | GuestEvent] = {}
        self._unreported: dict[str, GuestReport | GuestEvent] = {}
        self._volumes_to_erase: dict[str, VolumeSpec] = {}
        self._erased_volume_ids: set[str] = set()
        self._unreported_volume_ids: set[str] = set()
        self._report_due = asyncio.Event()
        self._cleanup_due = asyncio.Event()
        self._spec_files = GuestSpecFiles(context.runtime_directory)
        self._comparison_due = asyncio.Event()
        self._revision_jumped = asyncio.Event()
        self._state_changed = asyncio.Event()

    async def start(self, stored: Mapping[str, StoredEntry]) -> None:
        if self.relay_path is not None:
            with adopt_listener(self.context, stored, self.relay_path, _RELAY_KEY) as listener:
                await self.link.serve_relay(listener)
        # Not loaded in `prepare`: an older view could launch a guest that has been deleted since.
        for iteration in (
            self._receive_state,
            self._watch_hypervisor,
            self._watch_storage,
            self._send_report,
            self._clean_storage,
            self._report_unlisted_guests,
            self._report_volume_usage,
            self._end_unlisted_migrations,
        ):
            self.tasks.spawn(repeat_forever(iteration))

    async def stop(self) -> None:
        self.link.close_relay()
        await self.tasks.cancel()

    async def answer_query(self, name: str, argument: bytes) -> bytes:
        if name != GUESTS_QUERY:
            return await super().answer_query(name, argument)
        return await answer_check(self._find_problems)

    async def _find_problems(self) -> list[str]:
        if not await wait_for_event(self._state_known, CONVERGENCE_TIMEOUT_S):
            return ["no conductor has sent the desired state"]
        specs = [item.spec for item in self._controllers.values() if not item.retired]
        expected_guests = [spec for spec in specs if spec.state == "running" and not spec.migration]
        try:
            async with asyncio.timeout(CONVERGENCE_TIMEOUT_S):
                return await self._host.find_problems(expected_guests)
        except (OSError, RemoteError) as error:
            return [f"a service of this host does not answer: {error!r}"]

    async def _receive_state(self) -> None:
        state = await self.link.call(WatchHost(self._revision))
        if state.revision > self._revision:
            if state.revision - self._revision >= _MIN_REVISION_JUMP:  # Reports may be lost too.
                self._revision_jumped.set()
                self._published.clear()
                for controller in self._controllers.values():
                    controller.retired = True  # `_apply_state` schedules those that are listed.
            self._revision = state.revision
            self._host.are_commits_lost = state.revision >= REVISION_STEP
            self._apply_state(state)
            self._state_known.set()

    def _apply_state(self, state: HostState) -> None:
        specs = {spec.guest_id: spec for spec in state.guests}
        self._spec_files.save_specs(state.guests)
        self._comparison_due.set()
        for guest_id, controller in list(self._controllers.items()):
            if guest_id not in specs:
                controller.retired = True
                self._published.pop(guest_id, None)
                self._unreported.pop(guest_id, None)
                if not controller.busy:
                    del self._controllers[guest_id]
        for guest_id, spec in specs.items():
            existing = self._controllers.get(guest_id)
            is_ahead = bool(
                spec.migration and spec.migration.migration_id in state.ahead_migration_ids
            )
            if existing is None:
                node = self.context.node
                existing = GuestController(node, spec, self._host, self.tasks, self._publish)
                self._controllers[guest_id] = existing
            elif (existing.spec, existing.is_ahead, existing.retired) == (spec, is_ahead, False):
                continue
            # The conductor accepts an abort's reports only in certain phases, and a destination's
            # exit only after the switch, so those are sent again.
            if spec.migration and (published := self._published.get(guest_id)):
                is_aborted = spec.migration.phase in ("aborting", "aborted")
                if is_aborted or _is_exit(published):
                    del self._published[guest_id]
            existing.spec, existing.is_ahead, existing.retired = spec, is_ahead, False
            existing.schedule()
        self._volumes_to_erase = {volume.volume_id: volume for volume in state.erased_volumes}
        self._erased_volume_ids &= self._volumes_to_erase.keys()
        self._state_changed.set()
        self._cleanup_due.set()

    async def _watch_hypervisor(self) -> None:
        """Follow one connection, since the revision has no meaning on the next."""
        peer = await retry_until_answered(self._host.hypervisor.get_peer)
        revision = -1
        while True:
            try:
                listing = await self.link.call_peer(peer, WatchGuests(revision))
            except ConnectionError:
                if not peer.closed.is_set():
                    raise
                return
            previous_guests = self._host.guests or {}
            self._host.guests = guests = {report.guest_id: report for report in listing.guests}
            for guest_id, controller in self._controllers.items():
                if revision < 0:
                    controller.repeat_requests()
                if revision < 0 or previous_guests.get(guest_id) != guests.get(guest_id):
                    controller.schedule()
            if revision < 0 or previous_guests.keys() - guests.keys() - self._controllers.keys():
                self._cleanup_due.set()
            self._comparison_due.set()
            revision = listing.revision

    async def _report_unlisted_guests(self) -> None:
        """Repeat the reports until the conductor lists the guests, or they have stopped."""
        await self._comparison_due.wait()
        await self._state_known.wait()
        backoff = Backoff(_MIN_UNLISTED_DELAY_S, _MAX_UNLISTED_DELAY_S)
        self._comparison_due.clear()
        while self._find_unlisted_guests(self._host.guests or {}):
            delay_s = backoff.take_delay_s()
            # The watch can lag, and a guest that was deleted since must not get a row again.
            revision, guests = self._revision, await self._host.fetch_guests()
            if revision == self._revision and (guest_ids := self._find_unlisted_guests(guests)):
                reports = map(self._spec_files.build_unlisted_report, guest_ids)
                await self.link.call(ReportGuests(unlisted_guests=tuple(reports)))
                if any(guests[guest_id].migration for guest_id in guest_ids):
                    delay_s = min(delay_s, _MAX_ARRIVAL_DELAY_S)
            await asyncio.sleep(_MIN_UNLISTED_DELAY_S)
            await wait_for_event(self._comparison_due, delay_s)
            self._comparison_due.clear()
        if self._host.guests is not None:
            self._spec_files.delete_other_specs(self._controllers.keys() | self._host.guests.keys())

    def _find_unlisted_guests(self, guests: Mapping[str, GuestReport]) -> list[str]:
        return [
            guest_id
            for guest_id, report in guests.items()
            if report.state == "running" and not self._is_listed(guest_id)
        ]

    def _is_listed(self, guest_id: str) -> bool:
        return guest_id in self._controllers and not self._controllers[guest_id].retired

    async def _end_unlisted_migrations(self) -> None:
        """A migration finishes without a host that is removed or unreachable, and that can return.

        The copy of one that the database has lost is discarded only if it has no checkpoint yet.
        """
        await wait_for_event(self._state_changed, _UNLISTED_COPY_INTERVAL_S)
        await self._state_known.wait()
        self._state_changed.clear()
        await run_concurrently(
            *(
                self._end_unlisted_migration(report, report.migration.migration_id)
                for guest_id, report in (self._host.guests or {}).items()
                if report.migration and not self._has_listed_migration(guest_id)
            )
        )

    def _has_listed_migration(self, guest_id: str) -> bool:
        return self._is_listed(guest_id) and self._controllers[guest_id].spec.migration is not None

    async def _end_unlisted_migration(self, report: GuestReport, migration_id: str) -> None:
        guest_id, call = report.guest_id, self._host.hypervisor.call
        phase = await self._fetch_final_phase(guest_id, migration_id)
        # The watch can lag, and another migration can have brought the guest since.
        current = (await self._host.fetch_guests()).get(guest_id)
        if current != report or self._has_listed_migration(guest_id):
            return
        is_listed = self._is_listed(guest_id)
        if phase and is_listed:
            spec = self._controllers[guest_id].spec
            await call(build_migration_end(spec, self.context.node, migration_id, phase))
        elif phase and report.state in ("incoming", "departed"):
            await call(DeleteGuest(guest_id))
        elif report.state == "incoming":
            # The copy of a guest that is listed here hides its absence, so no host can adopt it.
            # One that is still being sent stays, since its arrival makes the listing right.
            await call(build_copy_refusal(guest_id, migration_id, only_if_idle=is_listed))

    async def _fetch_final_phase(self, guest_id: str, migration_id: str) -> MigrationPhase | None:
        try:
            await self.link.call(ReportGuests(unlisted_copy=UnlistedCopy(guest_id, migration_id)))
        except RemoteError as error:
            if error.code not in _FINAL_PHASES:
                raise
            return _FINAL_PHASES[error.code]
        return None

    async def _report_volume_usage(self) -> None:
        """Only a database that has lost commits waits for this."""
        self._revision_jumped.clear()
        delay_s = _MAX_UNLISTED_DELAY_S
        if self._revision >= REVISION_STEP:
            if usage := await self._fetch_volume_usage():
                await self.link.call(ReportGuests(volume_usage=usage))
            if usage is None or usage.volume_ids:
                delay_s = _USAGE_RETRY_DELAY_S
        await wait_for_event(self._revision_jumped, delay_s)

    async def _fetch_volume_usage(self) -> VolumeUsage | None:
        """Return None while an unlisted guest may use a volume that has no attachment."""
        revision = self._revision
        if any(item.retired and item.busy for item in self._controllers.values()):
            return None
        guests, attachments = await self._host.fetch_guests(), await self._host.fetch_attachments()
        volume_ids = {item.guest_id: key for key, item in attachments.items()}
        guest_ids = [
            guest_id
            for guest_id, report in guests.items()
            if report.state in ("running", "incoming") and not self._is_listed(guest_id)
        ]
        if revision != self._revision or not volume_ids.keys() >= set(guest_ids):
            return None
        return VolumeUsage(revision, tuple(volume_ids[guest_id] for guest_id in guest_ids))

    async def _watch_storage(self) -> None:
        """Compare the attachments with each new storage agent, whose state may be old or empty."""
        peer = await retry_until_answered(self._host.storage.get_peer)
        self._host.attachments = await self._host.fetch_attachments()
        for controller in self._controllers.values():
            controller.schedule()
        self._cleanup_due.set()
        await peer.closed.wait()
        self._host.attachments = None

    async def _clean_storage(self) -> None:
        await self._cleanup_due.wait()
        self._cleanup_due.clear()
        try:
            await self._detach_orphans()
            await self._erase_volumes()
        except Exception:
            self._cleanup_due.set()
            raise

    async def _detach_orphans(self) -> None:
        """Drop attachments of guests that neither the conductor nor the hypervisor has here."""
        if not self._state_known.is_set() or self._host.guests is None:
            return
        for volume_id, attachment in list((self._host.attachments or {}).items()):
            guest_id = attachment.guest_id
            # No phase ever ends a lost migration at its source, which has closed the volume.
            report = self._host.guests.get(guest_id)
            is_gone = report is None or report.state == "departed"
            if is_gone and guest_id not in self._controllers:
                await self._host.detach_volume(guest_id, volume_id)

    async def _erase_volumes(self) -> None:
        """One volume's failure does not keep the others from being erased."""
        pending = self._volumes_to_erase.keys() - self._erased_volume_ids
        erasures = [self._erase_volume(self._volumes_to_erase[key]) for key in pending]
        for outcome in await asyncio.gather(*erasures, return_exceptions=True):
            if outcome is not None:
                raise outcome

    async def _erase_volume(self, volume: VolumeSpec) -> None:
        await self._host.storage.call(EraseVolume(volume))
        self._erased_volume_ids.add(volume.volume_id)
        self._unreported_volume_ids.add(volume.volume_id)
        self._report_due.set()

    def _publish(self, report: GuestReport | GuestEvent) -> None:
        guest_id = report.guest_id
        if self._published.get(guest_id) != report and not self._controllers[guest_id].retired:
            self._published[guest_id] = self._unreported[guest_id] = report
            self._report_due.set()

    async def _send_report(self) -> None:
        if not (self._unreported or self._unreported_volume_ids):
            self._report_due.clear()
            returned = {
                guest_id: report
                for guest_id, report in self._published.items()
                if _may_be_ignored(report) and self._controllers[guest_id].spec.state == "running"
            }
            if not returned:
                await self._report_due.wait()
            elif not await wait_for_event(self._report_due, _RETURN_INTERVAL_S):
                self._unreported |= dict(returned.items() & self._published.items())
            return
        reports, volume_ids = dict(self._unreported), set(self._unreported_volume_ids)
        guests = tuple(item for item in reports.values() if isinstance(item, GuestReport))
        events = tuple(item for item in reports.values() if isinstance(item, GuestEvent))
        await self.link.call(ReportGuests(guests, tuple(volume_ids), events))
        self._unreported_volume_ids -= volume_ids
        for guest_id, report in reports.items():
            if self._unreported.get(guest_id) is report:
                del self._unreported[guest_id]
