"""One member: applies the decisions of `rules` to its PostgreSQL server.

One loop decides. It runs one activity at a time (freeze the log, follow or lead), and a clone
beside `_freeze_log`.
"""

import asyncio
import contextlib
import functools
import logging
import time
from collections.abc import Awaitable, Callable, Coroutine
from pathlib import Path
from typing import Any, NoReturn

import msgspec

from hitless.database.timeline import FORCED_TIMELINE_STEP
from hitless.linux.files import write_file
from hitless.rpc.tasks import Signal, wait_for_event
from hitless_cloud.failover import rules
from hitless_cloud.failover.config import AgentConfig
from hitless_cloud.failover.detector import Detector
from hitless_cloud.failover.disk import DataReplacedError, Disk
from hitless_cloud.failover.peers import Peers
from hitless_cloud.failover.postgres import Postgres
from hitless_cloud.failover.status import EMPTY, Position, Status

_INTERVAL_S = 0.1
_RETRY_INTERVAL_S = 0.5
_CLONE_RETRY_INTERVAL_S = 2.0
_DEPOSED_PERIOD_S = 30.0
_SNAPSHOT_TIMEOUT_S = 20.0  # A primary logs its running transactions every 15 s.
_log = logging.getLogger(__name__)


async def _cancel_task(task: asyncio.Task[Any] | None) -> None:
    if task is not None:
        task.cancel()
        await asyncio.wait([task])


class Agent:
    def __init__(self, config: AgentConfig, tasks: asyncio.TaskGroup) -> None:
        self._tasks = tasks
        self._disk = Disk(Path(config.data_directory))
        self._postgres = Postgres(config, self._disk)
        self._detector = Detector(config, self._disk)
        self._wakeup = asyncio.Event()
        self._peers = Peers(config, self._wakeup.set)
        # Names the postmaster of a voter. While that runs, the disk cannot have been replaced.
        self._voter_path = Path(config.runtime_directory, "voter")
        self._activity: asyncio.Task[None] | None = None
        self._probe: asyncio.Task[None] | None = None
        self._replacement: asyncio.Task[None] | None = None
        self._deposed_until = 0.0
        self.step_down_request = asyncio.Event()
        self.excluded_names: frozenset[str] = frozenset()
        self.changed = Signal()
        self.status = Status(config.name, tuple(sorted(config.members)), self._disk.read_epoch())

    async def run(self) -> NoReturn:
        await self._adopt()
        self._tasks.create_task(self._detector.count_time())
        for name in self._peers.unheard_names:
            self._tasks.create_task(self._peers.watch(name))
        while True:
            self._wakeup.clear()
            try:
                await self._decide()
                reason = rules.describe_wait(self.status, self._list_peers())
                self._update(wait_reason=reason)
                self._postgres.publish_wait_reason(reason)
            except OSError as error:
                self._update(problem=str(error))
                await asyncio.sleep(_RETRY_INTERVAL_S)
            await wait_for_event(self._wakeup, _INTERVAL_S)

    async def stop(self) -> None:
        await self._postgres.stop(is_clean=True)

    def get_log_end(self) -> Position:
        """Also of a member that has not stopped its log, to within its last poll."""
        return self.status.position or Position(self.status.epoch, self._disk.greatest_lsn)

    def _update(self, **changes: object) -> None:
        previous, self.status = self.status, msgspec.structs.replace(self.status, **changes)
        if self.status != previous:
            changed = (f"{k}={v}" for k, v in changes.items() if getattr(previous, k) != v)
            _log.info("epoch %d: %s", self.status.epoch, ", ".join(changed))
            self.changed.notify()
            self._wakeup.set()

    async def _adopt(self) -> None:
        postmaster = self._postgres.postmaster
        with contextlib.suppress(OSError):
            if postmaster is not None and self._voter_path.read_text() == postmaster.identity:
                self._disk.check_continuity(0)
                self._update(is_voter=True)
                if await self._postgres.adopt():
                    self._update(system_id=self._postgres.wal.control.system_id)
                    await self._begin(self._lead(), role="primary")
                    return
        await self._begin_freezing_log()

    def _record_voter(self) -> None:
        if self.status.is_voter and (postmaster := self._postgres.postmaster):
            write_file(self._voter_path, postmaster.identity.encode(), sync=False)

    async def _decide(self) -> None:
        peers = self._list_peers()
        self._end_exclusions(peers)
        own, excluded = self.status, self._get_exclusions(peers)
        if self._activity is None or self._activity.done():
            return await self._begin_freezing_log()
        # A log from before this protocol has a timeline and no promise.
        greatest_epoch = max(self._peers.greatest_epoch, (own.position or EMPTY).timeline)
        if greatest_epoch > own.epoch:
            return await self._promise(greatest_epoch)
        self._update(
            is_informed=self._peers.unheard_names <= excluded, is_disk_full=self._disk.is_full()
        )
        if (own := self.status).role == "primary":
            return self._detector.reset()
        if not peers and len(self._peers.reachable) > 1:
            raise OSError("its data directory belongs to another cluster than its peers' do")
        if rules.has_won(own, peers, excluded):
            return await self._begin(self._promote(), role="primary", is_voter=True)
        self._update(
            needs_primary=self._is_primary_needed(),
            is_deposed=time.monotonic() < self._deposed_until,
        )
        own = self.status
        primary = rules.find_primary(own, peers)
        self._detector.can_catch_up = primary is not None
        if own.role == "candidate":
            return self._update(role="waiting") if own.needs_primary else None
        electors = [status for status in (own, *peers) if status.needs_primary]
        if own.needs_primary and rules.is_quorum(electors, own, excluded):
            return await self._take_part_in_election(peers)
        if primary:
            await self._join(primary)
        return None

    def _list_peers(self) -> list[Status]:
        """A member with another cluster's data counts as unreachable."""
        own_id = self.status.system_id
        peers = self._peers.reachable.values()
        return [peer for peer in peers if not own_id or peer.system_id in (0, own_id)]

    def _end_exclusions(self, peers: list[Status]) -> None:
        """An operator's consent covers one outage, and no member that returns with data."""
        self.excluded_names -= {peer.name for peer in peers if peer.system_id}
        if self.status.is_voter and not self.status.wait_reason:
            self.excluded_names = frozenset()

    def _get_exclusions(self, peers: list[Status]) -> frozenset[str]:
        """A minority could not commit, yet its epoch would replace the others' logs."""
        is_majority = len(peers) + 1 >= rules.get_majority(self.status.members)
        return self.excluded_names if is_majority else frozenset()

    def _is_primary_needed(self) -> bool:
        own = self.status
        name = rules.get_owner(own.epoch, own.members)
        owner = own if name == own.name else self._peers.reachable.get(name)
        failure = self._detector.describe_failure()
        if owner and owner.epoch == own.epoch and owner.role not in ("candidate", "primary"):
            failure = f"{name} does not lead"
        elif owner and owner.role == "primary" and owner.is_disk_full and not own.is_disk_full:
            failure = f"the disk of {name} is full"
        if failure and not own.needs_primary:
            _log.warning("epoch %d has failed: %s", own.epoch, failure)
        return bool(failure)

    async def _take_part_in_election(self, peers: list[Status]) -> None:
        own, excluded = self.status, self._get_exclusions(peers)
        if own.role == "standby":
            await self._begin_freezing_log()
        elif rules.select_candidate(own, peers, excluded) != own.name:
            return
        elif own.position == EMPTY:  # The best log is empty, so the cluster is new.
            self._begin_replacement(self._postgres.initialize)
        else:
            # An excluded member may have led epochs that the others have forgotten.
            margin = FORCED_TIMELINE_STEP if excluded else 0
            await self._promise(rules.get_next_epoch(own, own.epoch + margin), role="candidate")

    async def _promise(self, epoch: int, **changes: object) -> None:
        await self._leave_epoch()
        if self.status.role in ("primary", "standby"):
            await self._begin_freezing_log()
        elif self.status.position is not None:
            self._update(role="waiting")
        await asyncio.to_thread(self._disk.write_epoch, epoch)
        self._detector.begin_epoch()
        self._update(epoch=epoch, needs_primary=False, **changes)

    async def _leave_epoch(self) -> None:
        await _cancel_task(self._probe)
        await _cancel_task(self._replacement)
        self._probe = self._replacement = self._detector.first_lsn = None
        self._detector.is_caught_up = False

    async def _join(self, primary: Status) -> None:
        own = self.status
        assert primary.log is not None
        if self._probe is None:
            self._probe = self._tasks.create_task(
                self._detector.probe_primary(primary.name, own.epoch)
            )
        # A clone also replaces a data directory that is damaged in any way.
        is_stalled = self._detector.is_replay_stalled()
        if own.role == "standby":
            if is_stalled:
                await self._begin_freezing_log()
        elif (
            own.position
            and not is_stalled
            and rules.is_prefix(own.position, own.epoch, primary.log)
        ):
            await _cancel_task(self._replacement)
            await self._begin(self._follow(primary.name), role="standby")
        elif own.position or is_stalled:
            self._begin_replacement(
                functools.partial(self._postgres.clone, primary.name, own.epoch)
            )

    async def _begin(self, activity: Coroutine[Any, Any, None], **changes: object) -> None:
        """The position is withdrawn before anything can change the log."""
        await _cancel_task(self._activity)
        if self.status.role == "primary":
            self._deposed_until = time.monotonic() + _DEPOSED_PERIOD_S
        self._update(position=None, log=None, **changes)
        self._activity = self._tasks.create_task(self._run_activity(activity))

    async def _run_activity(self, activity: Coroutine[Any, Any, None]) -> None:
        try:
            await activity
        except OSError as error:
            self._update(problem=str(error))
        except DataReplacedError:
            self._voter_path.unlink(missing_ok=True)
            raise
        self._wakeup.set()

    async def _begin_freezing_log(self) -> None:
        self._detector.is_caught_up = False
        await self._begin(self._freeze_log(), role="starting")

    async def _freeze_log(self) -> None:
        """Keep the log unchanged, and publish its position."""
        while True:
            try:
                position = await self._postgres.freeze()
                self._disk.check_continuity(position.lsn)
                self._detector.record_replay(position.lsn)
                self._record_voter()
                system_id = 0 if position == EMPTY else self._postgres.wal.control.system_id
                self._update(position=position, system_id=system_id, role="waiting", problem="")
                while True:
                    await asyncio.sleep(_INTERVAL_S)
                    if position != EMPTY:
                        await self._postgres.get_replayed_lsn()  # Fails if the server does.
            except OSError as error:
                self._update(position=None, role="starting", problem=str(error))
                await asyncio.sleep(_RETRY_INTERVAL_S)

    def _begin_replacement(self, fill: Callable[[Path], Awaitable[None]]) -> None:
        if (
            self._replacement is None or self._replacement.done()
        ) and not self._disk.has_replacement():
            self._replacement = self._tasks.create_task(self._replace_data(fill))

    async def _replace_data(self, fill: Callable[[Path], Awaitable[None]]) -> None:
        self._update(role="cloning", problem="")
        try:
            await self._disk.build_replacement(fill)
        except OSError as error:
            self._update(problem=str(error))
            await asyncio.sleep(_CLONE_RETRY_INTERVAL_S)
        else:
            # The old log must not grow again, since the next `_freeze_log` replaces it.
            self._update(position=None, role="starting")
            await _cancel_task(self._activity)
            self._wakeup.set()
        self._detector.record_replay(None)

    async def _follow(self, member: str) -> None:
        self._postgres.follow(member, self.status.epoch)
        self._update(problem="")
        deadline = time.monotonic() + _SNAPSHOT_TIMEOUT_S
        while not await self._postgres.accepts_connections() and time.monotonic() < deadline:
            self._detector.record_replay(None)  # It acknowledges commits, but cannot be asked.
            await asyncio.sleep(_INTERVAL_S)
        while True:
            replayed_lsn = await self._postgres.get_replayed_lsn()
            self._disk.check_continuity(replayed_lsn)
            self._detector.record_replay(replayed_lsn)
            primary = self._peers.reachable.get(member)
            if primary and primary.log and replayed_lsn < primary.log.oldest_lsn:
                return
            # Read after this process began, so it covers every earlier acknowledgement.
            target_lsn = self._detector.first_lsn
            if not self._detector.is_caught_up and target_lsn and replayed_lsn >= target_lsn:
                self._detector.is_caught_up = True
                self._update(is_voter=True)
                self._record_voter()
            await asyncio.sleep(_INTERVAL_S)

    async def _promote(self) -> None:
        self._record_voter()
        await self._postgres.promote(self.status.epoch)
        await self._lead()

    async def _lead(self) -> None:
        self.step_down_request.clear()
        await self._postgres.accept_standbys(self.status.epoch)
        while not self.step_down_request.is_set():
            self._disk.check_continuity(await self._postgres.get_replicated_lsn(), is_end=False)
            self._update(log=await self._postgres.describe_log(self.status.epoch), problem="")
            await wait_for_event(self.step_down_request, 2 * _INTERVAL_S)
        await self._postgres.stop(is_clean=True)
