"""Brings one guest to its desired state. Every step is idempotent, and all are repeated on failure.

create      attach, start, connect the port                        -> running
            after START_TIMEOUT_S of failures, give it back   -> start_failed, not_started
delete      delete, detach                                         -> deleted
            during a migration: delete, and follow its phases to their end
preparing   destination: attach as standby, listen, connect        -> listening
copying...  pass each phase on; the attachments follow the switch  -> the hypervisor's report
aborting    destination: if the source does not answer, discard the copy  -> aborted
completed, aborted   wait for the hypervisor's cleanup; the spare end detaches  -> finished
"""

import asyncio
import logging
import time
from collections.abc import Callable

import msgspec

from hitless.rpc.backoff import Backoff
from hitless.rpc.peer import RemoteError
from hitless.rpc.tasks import TaskSet, wait_for_event
from hitless_cloud.services.compute.host import HostServices, build_copy_refusal
from hitless_cloud.services.hypervisor.messages import (
    AdvanceMigration,
    CopyAhead,
    DeleteGuest,
    StartGuest,
)
from hitless_cloud.services.messages import (
    GuestEvent,
    GuestReport,
    GuestSpec,
    MigrationReport,
    MigrationSpec,
)
from hitless_cloud.services.network.messages import ConnectPort
from hitless_cloud.services.network.udp_flows import admit_unknown_peers

PREPARATION_TIMEOUT_S = 10.0
START_TIMEOUT_S = 15.0
SOURCE_ANSWER_TIMEOUT_S = 2.0  # In the phase "aborting".
_RETURN_TIMEOUT_S = 5.0  # For the conductor's answer to a guest that is given back.
_MIN_RETRY_DELAY_S, _MAX_RETRY_DELAY_S = 0.005, 1.0
_UNLOGGED_RETRY_COUNT = 7
_log = logging.getLogger(__name__)


class GuestController:
    def __init__(
        self,
        node: str,
        spec: GuestSpec,
        host: HostServices,
        tasks: TaskSet,
        publish: Callable[[GuestReport | GuestEvent], None],
    ) -> None:
        self.spec = spec
        self.is_ahead = False  # Its migration from this host may copy, but not yet switch.
        self.retired = False  # The desired state no longer lists the guest.
        self._node = node
        self._host = host
        self._tasks = tasks
        self._publish = publish
        self._changed = asyncio.Event()
        self._task: asyncio.Task[None] | None = None
        self._executed_spec: GuestSpec | None = None
        self._was_ahead = False  # When `_executed_spec` was executed.
        self._preparation_deadlines: dict[str, float] = {}  # By migration ID.
        self._start_deadline: float | None = None  # While a start has not launched the guest.
        self._is_given_back = False

    @property
    def busy(self) -> bool:
        return self._task is not None and not self._task.done()

    def schedule(self) -> None:
        self._changed.set()
        if not self.busy and self._host.guests is not None:
            self._task = self._tasks.spawn(self._run())

    def repeat_requests(self) -> None:
        """A new hypervisor process may have lost what its predecessor acknowledged."""
        self._executed_spec = None

    async def _run(self) -> None:
        backoff = Backoff(_MIN_RETRY_DELAY_S, _MAX_RETRY_DELAY_S)
        while self._changed.is_set() and not self.retired:
            self._changed.clear()
            try:
                await self._reconcile(self.spec)
            except Exception as error:
                if backoff.retry_count == _UNLOGGED_RETRY_COUNT:  # Once, when it keeps failing.
                    _log.warning("guest %s: %r; retrying", self.spec.guest_id, error)
                await wait_for_event(self._changed, backoff.take_delay_s())
                self._changed.set()

    def _get_observed(self) -> GuestReport | None:
        return (self._host.guests or {}).get(self.spec.guest_id)

    async def _reconcile(self, spec: GuestSpec) -> None:
        if spec.migration is not None:
            await self._migrate(spec, spec.migration)
        elif spec.state == "deleted":
            await self._delete(spec)
        elif spec.state == "starting":
            await self._start(spec)
        else:
            await self._adopt(spec)

    async def _delete(self, spec: GuestSpec) -> None:
        if self._executed_spec != spec:
            await self._host.hypervisor.call(DeleteGuest(spec.guest_id))
            self._executed_spec = spec
        await self._host.detach_volume(spec.guest_id, spec.volume.volume_id)
        self._publish(GuestReport(spec.guest_id, "deleted"))

    async def _start(self, spec: GuestSpec) -> None:
        is_due = self._executed_spec != spec
        if is_due and self._start_deadline is None:
            self._start_deadline = time.monotonic() + START_TIMEOUT_S
        try:
            await self._host.attach_volume(spec, "writer")
            if is_due:
                await self._host.hypervisor.call(StartGuest(spec))
        except (OSError, RemoteError):
            is_late = self._start_deadline is not None and time.monotonic() >= self._start_deadline
            if is_late and spec.guest_id not in await self._host.fetch_guests():
                self._publish(GuestEvent(spec.guest_id, "start_failed"))
                if not self._is_given_back:  # Another attempt could block the second step.
                    self._is_given_back = True
                    await wait_for_event(self._changed, _RETURN_TIMEOUT_S)
            raise
        self._start_deadline = None
        if is_due:
            await self._host.network.call(ConnectPort(spec.guest_id))
            self._executed_spec = spec
        if (observed := self._get_observed()) is not None:
            self._publish(observed)

    async def _is_launched(self, spec: GuestSpec) -> bool:
        """The hypervisor answers after any start that timed out, and `spec` launches nothing."""
        try:
            await self._host.hypervisor.call(StartGuest(spec))
        except RemoteError as error:
            if error.code != "unknown_guest":
                raise
            return False
        return True

    async def _has_ended_here(self, spec: GuestSpec) -> bool:
        if not await self._is_launched(spec):
            return False
        observed = (await self._host.fetch_guests()).get(spec.guest_id)
        return observed is not None and observed.state == "exited"

    async def _adopt(self, spec: GuestSpec) -> None:
        if self._start_deadline is not None:
            if not await self._is_launched(spec):
                self._publish(GuestEvent(spec.guest_id, "not_started"))
                self._is_given_back = False
                return
            await self._host.network.call(ConnectPort(spec.guest_id))
            self._start_deadline = None
        # The watch can lag, so only a fresh listing shows that a guest is absent.
        observed = self._get_observed()
        if observed is None or observed.state == "departed":
            observed = (await self._host.fetch_guests()).get(spec.guest_id)
        if observed is None:
            if not await self._is_launched(spec):  # The previous agent's start can still run.
                self._publish(GuestEvent(spec.guest_id, "absent"))
                return
            observed = (await self._host.fetch_guests()).get(spec.guest_id)
            observed = observed or GuestReport(spec.guest_id, "exited")
            if observed.state == "running":
                await self._host.network.call(ConnectPort(spec.guest_id))
        # The hypervisor also lists a guest that it does not have as exited, after a migration.
        is_in_doubt = observed.state == "exited" and self._host.are_commits_lost
        if is_in_doubt and await self._has_ended_here(spec):
            self._publish(GuestEvent(spec.guest_id, "ended"))
            return
        self._publish(msgspec.structs.replace(observed, migration=None))
        if observed.state == "running" and self._host.attachments is not None:
            await self._host.attach_volume(spec, "writer")

    async def _migrate(self, spec: GuestSpec, migration: MigrationSpec) -> None:
        is_destination, is_ahead = migration.destination == self._node, self.is_ahead
        if (self._executed_spec, self._was_ahead) != (spec, is_ahead):
            if spec.state == "deleted":  # The migration may wait for a node that is down.
                await self._host.hypervisor.call(DeleteGuest(spec.guest_id))
            if is_destination and migration.phase == "preparing":
                if not await self._prepare_destination(spec, migration):
                    return
            elif is_ahead:
                await self._host.hypervisor.call(CopyAhead(spec))
            else:
                if migration.phase == "copying" and not is_destination:
                    await asyncio.to_thread(admit_unknown_peers, spec.address)
                await self._host.hypervisor.call(AdvanceMigration(spec))
            self._executed_spec, self._was_ahead = spec, is_ahead
        if migration.phase in ("completed", "aborted"):
            await self._finish_migration(spec, migration)
        elif is_destination and migration.phase == "aborting" and await self._discard_copy(spec):
            report = MigrationReport(migration.migration_id, "aborted", 0, "cancelled")
            self._publish(GuestReport(spec.guest_id, "departed", migration=report))
        elif (observed := self._get_observed()) is not None:
            self._publish(observed)
            runs_here = observed.state in ("running", "exited")
            await self._host.attach_volume(spec, "writer" if runs_here else "standby")

    async def _discard_copy(self, spec: GuestSpec) -> bool:
        """Decide an abort for a source that does not. Return whether no copy is left here.

        The hypervisor keeps a copy that has its checkpoint, since the source may have switched.
        """
        observed = self._get_observed()
        if spec.migration is None or (observed is not None and observed.state != "incoming"):
            return False
        if await wait_for_event(self._changed, SOURCE_ANSWER_TIMEOUT_S):
            return False
        refusal = build_copy_refusal(spec.guest_id, spec.migration.migration_id)
        await self._host.hypervisor.call(refusal)
        return spec.guest_id not in await self._host.fetch_guests()

    async def _prepare_destination(self, spec: GuestSpec, migration: MigrationSpec) -> bool:
        """Return whether the guest can be received. A lasting failure aborts the migration."""
        deadline = self._preparation_deadlines.setdefault(
            migration.migration_id, time.monotonic() + PREPARATION_TIMEOUT_S
        )
        try:
            await self._host.attach_volume(spec, "standby")
            await self._host.hypervisor.call(AdvanceMigration(spec))
            observed = (await self._host.fetch_guests()).get(spec.guest_id)
            if observed and observed.migration and observed.migration.status == "aborted":
                return True  # There is no interface; the hypervisor's report says why.
            if observed and observed.state == "running" and observed.migration is None:
                # The database has lost its arrival. `_finish_migration` then reports the switch.
                raise RemoteError("refused", f"guest {spec.guest_id} already runs on {self._node}")
            await self._host.network.call(ConnectPort(spec.guest_id))
        except (OSError, RemoteError) as error:
            transient = isinstance(error, OSError) or error.code in ("unavailable", "overloaded")
            if transient and time.monotonic() < deadline:
                raise
            report = MigrationReport(migration.migration_id, "aborted", 0, "failed", str(error))
            self._publish(GuestReport(spec.guest_id, "departed", migration=report))
            return False
        return True

    async def _finish_migration(self, spec: GuestSpec, migration: MigrationSpec) -> None:
        observed = (await self._host.fetch_guests()).get(spec.guest_id)
        observed = observed or GuestReport(spec.guest_id, "departed")
        progress = observed.migration
        aborted_here = migration.phase == "aborted" and migration.destination == self._node
        if aborted_here and observed.state == "running":
            # The source switched and was then removed, before either end had reported it.
            switched = MigrationReport(migration.migration_id, "switched")
            self._publish(msgspec.structs.replace(observed, migration=switched))
            return
        finished = MigrationReport(migration.migration_id, "finished")
        if progress and progress.migration_id == migration.migration_id:
            if progress.status != "finished":
                self._publish(observed)  # The hypervisor's next change schedules this again.
                return
            finished = progress
        if observed.state == "departed":
            await self._host.detach_volume(spec.guest_id, spec.volume.volume_id)
        else:
            await self._host.attach_volume(spec, "writer")
        self._publish(msgspec.structs.replace(observed, migration=finished))
