"""Overload for `benchmarks.scale`: open-loop requests with Zipf keys, which are never retried.

It finds the peak, offers five times that, and returns to 2,000 requests/s. The connections are
opened ahead. A latency counts from the time at which its request was due.
"""

import asyncio
import collections
import gc
import itertools
import multiprocessing
import random
import re
import time

import httptools
import uvloop

from benchmarks.ledger_load import format_quantiles
from hitless.rpc.tls import create_anonymous_context
from hitless_cloud.deployment.ports import PROXY_PORT
from hitless_lab.launcher.units import count_cpus

CONNECTIONS_PER_PROXY = 4500
PEAK_CONCURRENCY = 600
OVERLOAD_FACTOR, NORMAL_RATE = 5, 2000
PEAK_S, OVERLOAD_S, RECOVERY_S = 4, 8, 7
CLIENT_TIMEOUT_S, SLOW_REQUEST_S = 5.0, 0.2
SEND_SAMPLE_RATIO = 0.01  # Their delay in the generator is part of the latency.
CLOSED_LOOP, STOPPED = 0, -1  # Values of the shared rate.
PROCESSES = multiprocessing.get_context("spawn")
REVISION = re.compile(rb'"revision" ?: ?(\d+)')
REVISIONS_SQL = "SELECT id::text, revision FROM servers"


class Connection(asyncio.Protocol):
    def __init__(self, client):
        self.request = None
        self._client, self._parser = client, httptools.HttpResponseParser(self)
        self._body, self._is_retryable = b"", False

    def connection_made(self, transport):
        self.transport = transport

    def data_received(self, data):
        self._parser.feed_data(data)

    def on_header(self, name, value):
        self._is_retryable |= name.lower() == b"retry-after"

    def on_body(self, body):
        self._body += body

    def on_message_complete(self):
        if request := self.request:
            status = self._parser.get_status_code()
            self._client.record_response(request, status, self._body, self._is_retryable)
            self._client.idle.append(self)
        self.request, self._body, self._is_retryable = None, b"", False

    def connection_lost(self, error):
        if self.request:
            self._client.record_response(self.request, 0, b"", False)


class Client:
    def __init__(self, lab, servers, served_counts, index):
        self._served_counts, self._index = served_counts, index
        self.idle, self.samples = collections.deque(), []
        self.acknowledged, self.send_times = collections.Counter(), []
        self._lab, self._revisions, self._busy_count = lab, {}, 0
        self._tokens = {tenant.tenant_id: tenant.token for tenant in lab.tenants}
        weights = list(itertools.accumulate(1 / (rank + 1) for rank in range(len(servers))))
        keys = random.choices(servers, cum_weights=weights, k=100_003)
        kinds = random.choices(["get", "list", "update"], [0.81, 0.04, 0.15], k=len(keys))
        self._templates = itertools.cycle(zip(kinds, keys, strict=True))
        self._keys = itertools.count(random.getrandbits(62))

    async def open_connections(self, count_per_proxy):
        context = create_anonymous_context(self._lab.authority)
        context.check_hostname = False  # The certificates name the load balancer.

        async def open_connections(address):
            for _ in range(count_per_proxy):
                _, connection = await asyncio.get_running_loop().create_connection(
                    lambda: Connection(self), address, PROXY_PORT, ssl=context
                )
                self._send_request(connection, time.monotonic())  # Or the proxy would close it.

        nodes = self._lab.get_nodes("control")
        await asyncio.gather(*(open_connections(node.addresses["public"]) for node in nodes))

    async def send_load(self, rate, share, deadline):
        due_at, waiting = time.monotonic(), collections.deque()
        while (current := rate.value) != STOPPED and (now := time.monotonic()) < deadline:
            if current == CLOSED_LOOP:
                due_at, missing_count = now, PEAK_CONCURRENCY * share - self._busy_count
                waiting.extend([now] * round(missing_count))
            while due_at < now:
                waiting.append(due_at)
                due_at += random.expovariate(current * share)
            while waiting and waiting[0] < now - CLIENT_TIMEOUT_S:
                self.samples.append((waiting.popleft(), now, "unsent"))
            while waiting and self.idle:
                if not (connection := self.idle.popleft()).transport.is_closing():
                    self._send_request(connection, waiting.popleft())
            await asyncio.sleep(0.001)
        async with asyncio.timeout(30):
            while self._busy_count:
                await asyncio.sleep(0.1)

    def record_response(self, request, status, body, is_retryable):
        due_at, kind, server_id, minimum = request
        self._busy_count -= 1
        outcome = "served"
        if status != 200:
            outcome = "refused" if status in (429, 503) and is_retryable else f"status {status}"
        elif kind == "list":
            outcome = "served" if body.startswith(b'{"items":[{') else "wrong"
        else:
            revision = int(REVISION.search(body)[1])
            if revision < minimum + (kind == "update") or server_id.encode() not in body:
                outcome = "wrong"
            self._revisions[server_id] = max(revision, self._revisions.get(server_id, 1))
            self.acknowledged[server_id] += kind == "update"
        self.samples.append((due_at, time.monotonic(), outcome))
        self._served_counts[self._index] += outcome == "served"

    def _send_request(self, connection, due_at):
        if random.random() < SEND_SAMPLE_RATIO:
            self.send_times.append((due_at, time.monotonic()))
        kind, (server_id, tenant) = next(self._templates)
        path = "/v1/servers" if kind == "list" else f"/v1/servers/{server_id}"
        head = f"{path} HTTP/1.1\r\nHost: api\r\nAuthorization: Bearer {self._tokens[tenant]}\r\n"
        text = f"GET {head}\r\n"
        if kind == "update":
            key = f"Idempotency-Key: {next(self._keys)}\r\n"
            text = f'PATCH {head}{key}Content-Length: 15\r\n\r\n{{"label":"a=b"}}'
        connection.request = (due_at, kind, server_id, self._revisions.get(server_id, 1))
        connection.transport.write(text.encode())
        self._busy_count += 1


def run_worker(lab, servers, rate, served_counts, index, connected, results):
    worker_count = len(served_counts)

    async def send_load():
        client = Client(lab, servers, served_counts, index)
        await client.open_connections(CONNECTIONS_PER_PROXY // worker_count)
        await asyncio.to_thread(connected.wait)
        await client.send_load(rate, 1 / worker_count, time.monotonic() + 120)
        return client.samples, client.acknowledged, client.send_times

    gc.disable()
    results.put(uvloop.run(send_load()))


async def run_overload(lab, database):
    sql = "SELECT id::text, tenant FROM guests ORDER BY id DESC"
    servers = list(map(tuple, await database.fetch(sql, timeout_s=30)))
    initial_revisions = dict(await database.fetch(REVISIONS_SQL, timeout_s=30))
    worker_count = max(count_cpus() // 4, 2)
    rate, served_counts = (
        PROCESSES.RawValue("d", CLOSED_LOOP),
        PROCESSES.RawArray("q", worker_count),
    )
    connected, results = PROCESSES.Barrier(worker_count + 1), PROCESSES.Queue()
    for index in range(worker_count):
        arguments = (lab, servers, rate, served_counts, index, connected, results)
        PROCESSES.Process(target=run_worker, args=arguments, daemon=True).start()
    await asyncio.to_thread(connected.wait, 120)
    await asyncio.sleep(1)

    async def measure_rate(offered_rate, duration_s):
        rate.value, count, started_at = offered_rate, sum(served_counts), time.monotonic()
        await asyncio.sleep(duration_s)
        return started_at, round((sum(served_counts) - count) / (time.monotonic() - started_at))

    _, peak_rate = await measure_rate(CLOSED_LOOP, PEAK_S)
    overloaded_at, overload_rate = await measure_rate(OVERLOAD_FACTOR * peak_rate, OVERLOAD_S)
    relieved_at, _ = await measure_rate(min(NORMAL_RATE, peak_rate / 2), RECOVERY_S)
    rate.value = STOPPED
    samples, acknowledged, send_delays_s = [], collections.Counter(), []
    for _ in range(worker_count):
        result = await asyncio.to_thread(results.get, timeout=60)
        worker_samples, worker_acknowledged, send_times = result
        send_delays_s += (
            end - due for due, end in send_times if overloaded_at <= due < relieved_at
        )
        samples += worker_samples
        acknowledged += worker_acknowledged
    revisions = dict(await database.fetch(REVISIONS_SQL, timeout_s=30))
    if any(revisions[key] - initial_revisions[key] < count for key, count in acknowledged.items()):
        raise RuntimeError("an acknowledged update is lost")
    if any(outcome == "wrong" for *_, outcome in samples):
        raise RuntimeError("a response is stale, or describes another server")
    durations_s = collections.defaultdict(list)
    for due_at, ended_at, outcome in samples:
        if overloaded_at <= due_at < relieved_at:
            durations_s[outcome].append(ended_at - due_at)
    bad_times = [
        ended_at
        for due_at, ended_at, outcome in samples
        if outcome != "served" or ended_at - due_at > SLOW_REQUEST_S
    ]
    return {
        "peak_per_s": peak_rate,
        "overload_served_per_s": overload_rate,
        "overload_counts": {outcome: len(values) for outcome, values in durations_s.items()},
        "served_ms": format_quantiles(durations_s["served"]),
        "refused_ms": format_quantiles(durations_s["refused"]),
        "send_delay_ms": format_quantiles(send_delays_s),
        "recovery_s": round(max([relieved_at, *bad_times]) - relieved_at, 1),
    }
