"""Probes the cloud's API while this server leads, and keeps the series in the journal's database.

The series has a table of its own, so no journal format changes and an older server ignores it.
"""

import asyncio
import contextlib
import logging
import time
from typing import Literal, NoReturn

import msgspec
from prometheus_client import CollectorRegistry, Counter

from hitless.database.client import BARRIER_CALL
from hitless.protocol.node_api import StaleEpochError
from hitless.rpc.tasks import run_concurrently
from hitless.rpc.warning_throttle import WarningThrottle
from hitless.server.leadership.leader import Leadership, Term
from hitless.server.monitoring.api_series import ApiSample, ApiSeries, add_probe

ApiState = Literal["unknown", "up", "down", "unsupported"]
_PROBE_INTERVAL_S = 0.5
_SAVE_SQL = f"""
WITH lease AS (SELECT FROM leader_lease WHERE epoch = $1 FOR KEY SHARE),
deleted AS (DELETE FROM api_samples USING lease WHERE number <> ALL($2::bigint[])),
saved AS (
    INSERT INTO api_samples SELECT new.* FROM lease, unnest($3::bigint[], $4::text[]) AS new
    ON CONFLICT (number) DO UPDATE SET sample = excluded.sample
)
SELECT {BARRIER_CALL} FROM lease
"""
_warnings = WarningThrottle(logging.getLogger(__name__))


class ApiProber:
    def __init__(self, leadership: Leadership, registry: CollectorRegistry) -> None:
        self.state: ApiState = "unknown"  # By the latest probe.
        self._leadership = leadership
        self._counter = Counter(
            "hitless_api_probes", "Probes of the cloud's API.", ["result"], registry=registry
        )
        self._stored: ApiSeries = {}
        self._loaded_epoch: int | None = None

    async def list_samples(self, term: Term) -> list[ApiSample]:
        """Return only stored samples, so that none that was shown disappears with this leader."""
        return list((await self._load_series(term)).values())

    async def run(self) -> NoReturn:
        while True:
            if term := self._leadership.get_elected_term():
                self.state, probes = "unknown", asyncio.Queue[ApiSample]()
                with contextlib.suppress(StaleEpochError):
                    await term.run_command(
                        run_concurrently(
                            self._send_probes(term, probes), self._save_probes(term, probes)
                        )
                    )
            await asyncio.sleep(_PROBE_INTERVAL_S)

    async def _send_probes(self, term: Term, probes: asyncio.Queue[ApiSample]) -> None:
        """Continues while the journal's database is down, which often takes the API with it."""
        while True:
            start_time = round(time.time(), 3)
            try:
                latency_s = await term.driver.measure_api_latency()
            except NotImplementedError:
                self.state = "unsupported"
                return
            except Exception as error:  # No result, so the series has a gap.
                self.state = "unknown"
                _warnings.log_warning(f"the driver failed to probe the API: {error!r}")
            else:
                self.state = "down" if latency_s is None else "up"
                self._counter.labels("error" if latency_s is None else "success").inc()
                latency_ms = None if latency_s is None else round(latency_s * 1000, 1)
                end_time, error_count = round(time.time(), 3), int(latency_s is None)
                probes.put_nowait(
                    ApiSample(end_time, latency_ms, error_count, start_time, 1, 0, term.epoch)
                )
            await asyncio.sleep(_PROBE_INTERVAL_S)

    async def _save_probes(self, term: Term, probes: asyncio.Queue[ApiSample]) -> NoReturn:
        while self._loaded_epoch != term.epoch:
            try:
                await self._load_series(term)
            except ConnectionError:
                await asyncio.sleep(_PROBE_INTERVAL_S)
        series = dict(self._stored)
        while True:
            add_probe(series, await probes.get())
            if probes.empty():
                with contextlib.suppress(ConnectionError):  # The next save includes this change.
                    await self._save_series(term, dict(series))

    async def _load_series(self, term: Term) -> ApiSeries:
        if self._loaded_epoch != term.epoch:
            sql = "SELECT number, sample FROM api_samples ORDER BY number"
            rows = await self._leadership.database.fetch(sql)
            if self._loaded_epoch != term.epoch:  # Otherwise a save may have followed the read.
                self._stored = {}
                for number, text in rows:
                    with contextlib.suppress(ValueError):  # A chart must not end a leader.
                        self._stored[number] = msgspec.json.decode(text, type=ApiSample)
                self._loaded_epoch = term.epoch
        return self._stored

    async def _save_series(self, term: Term, series: ApiSeries) -> None:
        changed = {n: sample for n, sample in series.items() if self._stored.get(n) != sample}
        texts = [msgspec.json.encode(sample).decode() for sample in changed.values()]
        if changed and await self._leadership.database.execute_with_barrier(
            _SAVE_SQL, term.epoch, list(series), list(changed), texts
        ):
            self._stored = series
