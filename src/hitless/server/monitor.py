"""What the dashboard and the metrics show: the journal's tail, API probes and the fleet."""

import asyncio
import collections
import contextlib
import time
from typing import NoReturn

import msgspec
import structlog
from prometheus_client import CollectorRegistry, Counter, Histogram

from hitless.orchestrator import records
from hitless.orchestrator.calls import run_concurrently
from hitless.orchestrator.descriptions import describe_record
from hitless.orchestrator.driver import Member, Migration
from hitless.orchestrator.status import HostStatus
from hitless.server.leadership import Leadership, Term

_POLL_INTERVAL_S = 0.5
_PROBE_INTERVAL_S = 0.5
_MAX_SAMPLE_COUNT = 600
_MAX_PAUSE_COUNT = 4000
_MAX_ENTRY_COUNT = 200
_MIN_FLEET_AGE_S = 1.0
_FLEET_TIME_SHARE = 0.05  # Of the leader's time, however many dashboards are open.
_PAUSE_BUCKETS_S = (0.001, 0.0025, 0.005, 0.01, 0.025, 0.05, 0.1, 0.2)
_log = structlog.get_logger("journal")


class ApiSample(msgspec.Struct, array_like=True):
    time: float
    latency_ms: float | None  # The largest of the probes that succeeded.
    error_count: int


class Fleet(msgspec.Struct):
    hosts: list[HostStatus]
    members: list[Member]
    migrations: list[Migration]


class Monitor:
    """Every server follows the journal, so a new leader shows the whole operation at once."""

    def __init__(self, leadership: Leadership) -> None:
        self.entries: collections.deque[records.Entry] = collections.deque(maxlen=_MAX_ENTRY_COUNT)
        self.handoff_pauses: collections.deque[tuple[float, float]] = collections.deque(
            maxlen=_MAX_PAUSE_COUNT
        )
        self.api_samples: list[ApiSample] = []
        self.registry = CollectorRegistry()
        self._pause_histogram = Histogram(
            "hitless_handoff_pause_seconds",
            "Duration of hypervisor handoffs, as the node agents time them.",
            buckets=_PAUSE_BUCKETS_S,
            registry=self.registry,
        )
        self._migration_counter = Counter(
            "hitless_migrations", "Finished migrations.", ["result"], registry=self.registry
        )
        self._probe_counter = Counter(
            "hitless_api_probes", "Probes of the cloud's API.", ["result"], registry=self.registry
        )
        self._leadership = leadership
        self._started_at = time.time()
        self._fleet: Fleet | None = None
        self._fleet_expires_at = 0.0
        self._fleet_lock = asyncio.Lock()

    async def run(self) -> None:
        await run_concurrently(self._follow_journal(), self._probe_api())

    async def get_fleet(self, term: Term) -> Fleet:
        """Return the last observation while the cloud is unreachable."""
        async with self._fleet_lock:
            if time.monotonic() >= self._fleet_expires_at:
                started_at = time.process_time()
                with contextlib.suppress(ConnectionError):
                    self._fleet = Fleet(
                        await term.manual.list_hosts(),
                        await term.driver.list_members(),
                        await term.driver.list_migrations(),
                    )
                age_s = (time.process_time() - started_at) / _FLEET_TIME_SHARE
                self._fleet_expires_at = time.monotonic() + max(age_s, _MIN_FLEET_AGE_S)
            return self._fleet or Fleet([], [], [])

    async def _follow_journal(self) -> NoReturn:
        await self._leadership.has_tables.wait()
        while True:
            with contextlib.suppress(ConnectionError):
                store = self._leadership.store
                while page := await store.read_page(
                    self.entries[-1].sequence if self.entries else 0
                ):
                    for entry in page:
                        self._apply_entry(entry)
            await asyncio.sleep(_POLL_INTERVAL_S)

    def _apply_entry(self, entry: records.Entry) -> None:
        self.entries.append(entry)
        match entry.record:
            case records.OperationStarted():
                self.handoff_pauses.clear()
            case records.ActionFinished(handoff_pause_ms=float(pause_ms)):
                self.handoff_pauses.append((entry.time, pause_ms))
                self._pause_histogram.observe(pause_ms / 1000)
            case records.MigrationFinished(state=state):
                self._migration_counter.labels(state).inc()
        if entry.time >= self._started_at and self._leadership.get_term() is not None:
            fields = {"sequence": entry.sequence, "epoch": entry.epoch, "actor": entry.actor}
            _log.info(describe_record(entry.record), **fields)

    async def _probe_api(self) -> NoReturn:
        while True:
            await asyncio.sleep(_PROBE_INTERVAL_S)
            if (term := self._leadership.get_term()) is None:
                continue
            probe = asyncio.create_task(term.run_command(term.driver.measure_api_latency()))
            await asyncio.wait([probe])
            if probe.exception() is None:  # Otherwise the term has ended, or the driver has no API.
                self._add_sample(probe.result())

    def _add_sample(self, latency_s: float | None) -> None:
        self._probe_counter.labels("error" if latency_s is None else "success").inc()
        latency_ms = None if latency_s is None else round(latency_s * 1000, 1)
        self.api_samples.append(ApiSample(time.time(), latency_ms, int(latency_s is None)))
        if len(self.api_samples) > _MAX_SAMPLE_COUNT:
            _merge_closest_samples(self.api_samples)


def _merge_closest_samples(samples: list[ApiSample]) -> None:
    """Bound the series without losing an error or a peak, however long the window is."""
    index = min(range(len(samples) - 2), key=lambda i: samples[i + 2].time - samples[i].time)
    first, second = samples[index], samples.pop(index + 1)
    first.latency_ms = max(filter(None, (first.latency_ms, second.latency_ms)), default=None)
    first.error_count += second.error_count
