"""Open-loop API load for a hollow lab, whose guests cannot be probed. It verifies each response."""

import asyncio
import collections
import contextlib
import itertools
import json
import multiprocessing
import os
import random
import time
import uuid
from typing import NamedTuple

import msgspec
import uvloop

from hitless.rpc.tls import create_anonymous_context
from hitless_lab.launcher.units import HIGHEST_PRIORITY_NICE
from hitless_lab.load.http_client import HttpClient

REQUESTS_PER_S_PER_PROCESS = 1500
RETRY_TIMEOUT_S = 30
SLOW_READ_S = 0.05
PROCESSES = multiprocessing.get_context("spawn")


class Sample(NamedTuple):
    kind: str  # "start" lasts from a create until the server runs. "retry" is a failed attempt.
    started_at: float
    duration_s: float
    error: str


class ListedServer(msgspec.Struct):
    id: str
    revision: int


class Page(msgspec.Struct):
    items: list[ListedServer]


_page_decoder = msgspec.json.Decoder(Page)


class ApiLoad:
    def __init__(self, lab, servers):
        self.samples = []
        self._lab, self._servers = lab, servers
        self._client = HttpClient(lab.api_url, create_anonymous_context(lab.authority))
        self._tokens = {tenant.tenant_id: tenant.token for tenant in lab.tenants}
        self._weights = list(itertools.accumulate(1 / (rank + 1) for rank in range(len(servers))))
        self._revisions = {}
        self._tenants, self._ids_by_tenant = dict(servers), collections.defaultdict(list)
        for server_id, tenant in servers:
            self._ids_by_tenant[tenant].append(server_id)

    async def send_load(self, share, stopped):
        scenario, tasks = self._lab.scenario, set()
        rate = scenario.api.requests_per_s
        weights = [0.81, 0.04, 0.15, scenario.churn.creates_per_minute / 60 / rate]
        await self._client.open_connections(16)
        due_at = time.monotonic()
        deadline = due_at + scenario.warmup_s + scenario.deadline_s
        while not stopped.is_set() and due_at < deadline:
            while due_at < time.monotonic():
                [kind] = random.choices(["get", "list", "update", "start"], weights)
                tasks.add(task := asyncio.create_task(self._record_sample(kind, due_at)))
                task.add_done_callback(tasks.discard)
                due_at += random.expovariate(rate * share)
            await asyncio.sleep(0.002)
        await asyncio.gather(*tasks)

    async def _record_sample(self, kind, due_at):
        error = ""
        try:
            async with asyncio.timeout(RETRY_TIMEOUT_S):
                await self._run_operation(kind)
        except (TimeoutError, ValueError) as failure:
            error = f"{kind}: {failure!r}"
        self.samples.append(Sample(kind, due_at, time.monotonic() - due_at, error))

    async def _run_operation(self, kind):
        [(server_id, tenant)] = random.choices(self._servers, cum_weights=self._weights)
        if kind == "list":
            await self._check_first_page(tenant)
        elif kind == "start":
            server = json.loads(await self._send_request(tenant, "POST", "", b'{"memory_mib":2}'))
            server_id = server["id"]
            while server["status"] in ("pending", "starting"):
                await asyncio.sleep(0.05)
                server = json.loads(await self._send_request(tenant, "GET", f"/{server_id}"))
            if (server["id"], server["status"], server["memory_mib"]) != (server_id, "running", 2):
                raise ValueError(f"expected {server_id} running with memory_mib=2: {server}")
        else:
            method, body = ("GET", b"") if kind == "get" else ("PATCH", b'{"label":"a=b"}')
            minimum = self._revisions.get(server_id, 1) + bool(body)
            server = json.loads(await self._send_request(tenant, method, f"/{server_id}", body))
            if server["id"] != server_id or server["revision"] < minimum:
                raise ValueError(f"expected {server_id} with revision >= {minimum}: {server}")
            self._revisions[server_id] = max(server["revision"], self._revisions.get(server_id, 1))

    async def _check_first_page(self, tenant):
        """It has each initial server of `tenant` up to its last ID, and none of another tenant."""
        known = {key: self._revisions.get(key, 1) for key in self._ids_by_tenant[tenant]}
        body = await self._send_request(tenant, "GET", "")
        revisions = {item.id: item.revision for item in _page_decoder.decode(body).items}
        last_id = max(revisions, default="g")  # Above every UUID.
        stale_ids = [key for key in known if key <= last_id and revisions.get(key, 0) < known[key]]
        foreign_ids = [key for key in revisions if self._tenants.get(key, tenant) != tenant]
        if stale_ids or foreign_ids or list(revisions) != sorted(revisions):
            raise ValueError(f"page of {tenant}: {stale_ids=}, {foreign_ids=}, or out of order")

    async def _send_request(self, tenant, method, suffix, body=b""):
        headers = f"Authorization: Bearer {self._tokens[tenant]}\r\n"
        if body:
            headers += f"Idempotency-Key: {uuid.uuid4()}\r\n"
        while True:
            path, started_at = f"/v1/servers{suffix}", time.monotonic()
            try:
                response = await self._client.send_request(method, path, headers, body, 5)
            except OSError as error:
                cause = type(error).__name__
            else:
                if response.status < 300:
                    return response.body
                if response.retry_after_s is None:
                    raise ValueError(f"{method}: {response.status} {response.body[:200]}")
                cause = json.loads(response.body)["error"]["message"][:40]
            self.samples.append(Sample("retry", started_at, time.monotonic() - started_at, cause))
            await asyncio.sleep(1)


def run_worker(lab, servers, share, stopped, results):
    async def send_load():
        load = ApiLoad(lab, servers)
        await load.send_load(share, stopped)
        return load.samples

    os.nice(HIGHEST_PRIORITY_NICE)  # Real clients share no CPU with thousands of hosts.
    results.put(uvloop.run(send_load()))


@contextlib.asynccontextmanager
async def run_load(lab, database):
    """Yield a list, which has the samples after the block."""
    rows = await database.fetch("SELECT id::text, tenant FROM guests ORDER BY id", timeout_s=30)
    count = 1 + int(lab.scenario.api.requests_per_s // REQUESTS_PER_S_PER_PROCESS)
    stopped, results, samples = PROCESSES.Event(), PROCESSES.Queue(), []
    arguments = (lab, list(map(tuple, rows)), 1 / count, stopped, results)
    for _ in range(count):
        PROCESSES.Process(target=run_worker, args=arguments, daemon=True).start()
    try:
        yield samples
    finally:
        stopped.set()
        for _ in range(count):
            samples += await asyncio.to_thread(results.get, timeout=2 * RETRY_TIMEOUT_S)


def summarize_samples(samples, start, end):
    """Give each kind's p50, p99 and maximum, and the commonest causes of errors and retries."""
    summary = {}
    samples = [item for item in samples if start <= item.started_at < end]
    for kind in ("get", "update", "list", "start"):
        if values := sorted(item.duration_s for item in samples if item.kind == kind):
            indexes = (len(values) // 2, len(values) * 99 // 100, -1)
            summary[f"{kind}_ms"] = "/".join(f"{values[index] * 1000:.0f}" for index in indexes)
    retry_durations_s = [item.duration_s for item in samples if item.kind == "retry"]
    retries = collections.Counter(item.error for item in samples if item.kind == "retry")
    errors = collections.Counter(s.error for s in samples if s.error and s.kind != "retry")
    slow_counts = collections.Counter(
        int(item.started_at - start)
        for item in samples
        if item.kind == "get" and item.duration_s > SLOW_READ_S
    )
    return summary | {
        "slowest_failed_attempt_ms": round(max(retry_durations_s, default=0) * 1000),
        "count": len(samples) - retries.total(),
        "error_count": errors.total(),
        "errors": dict(errors.most_common(3)),
        "retries": dict(retries.most_common(3)),
        "slow_reads_by_second": dict(sorted(slow_counts.most_common(5))),
    }
