"""Open-loop API load: Poisson arrivals on keys with a Zipf distribution."""

import asyncio
import bisect
import itertools
import random
import secrets
import socket
import time
from collections.abc import Coroutine
from typing import Any, Generic, TypeVar

import msgspec

from hitless.rpc.tasks import wait_for_event
from hitless_lab.checker.history import (
    ApiCall,
    Guest,
    History,
    Placement,
    ServerState,
    format_rule,
    save_history,
)
from hitless_lab.checker.limits import FEATURES, MAX_RETRY_DURATION_S
from hitless_lab.description import LabDescription
from hitless_lab.guest.protocol import Workload, encode_user_data
from hitless_lab.guests import SPARE_CONNECTION_COUNT, build_rules
from hitless_lab.load.client import RecordingClient
from hitless_lab.load.rules import probe_flows, toggle_ports
from hitless_lab.probes.worker import ObserverTasks

T = TypeVar("T")
LIST_PAGE_SIZE = 100
MAX_PAGE_SIZE = 1000
FOLLOW_UP_RATIO = 0.2  # Of requests that go to the key written last, for concurrency on one key.
REPLAY_RATIO = 0.02  # Of updates that are sent again with their key after they have succeeded.
DELETED_KEY_RETENTION_S = 2  # A deleted server keeps receiving requests for this long.
FEATURE_PROBE_INTERVAL_S = 0.1
KEEP_ALIVE_INTERVAL_S = 1.0  # Between the writes of each keep-alive client.
EXPECTED_MAX_LATENCY_S = 0.1  # Sizes the initial pool of connections, which grows on demand.
MAX_OUTSTANDING_COUNT = 100_000


class _Page(msgspec.Struct, Generic[T]):
    items: list[T]
    next: str | None


class _CreatedServer(msgspec.Struct):
    address: str
    floating_address: str
    volume_id: str


_state_decoder = msgspec.json.Decoder(ServerState)
_page_decoder = msgspec.json.Decoder(_Page[ServerState])


class ApiTraffic:
    def __init__(self, description: LabDescription) -> None:
        self._directory = description.directory
        self._scenario = description.scenario
        self._history = History()
        self._client = RecordingClient(description, self._history)
        self._keep_alive_clients = [
            RecordingClient(description, self._history)
            for _ in range(self._scenario.api.keep_alive_client_count)
        ]
        self._tasks = ObserverTasks(self._history)
        self._random = random.Random(f"api-{self._scenario.seed}")
        self._tenants = [tenant.tenant_id for tenant in description.tenants]
        self._keys: list[tuple[str, str]] = []  # Tenant and server ID, by popularity.
        self._cumulative_weights: list[float] = []
        self._last_written: tuple[str, str] | None = None
        self._deleted_ids: set[str] = set()
        self._flows_by_guest: dict[str, dict[str, socket.socket]] = {}
        self._values = itertools.count(1)
        self._requests_per_s = self._scenario.api.requests_per_s
        self._rate_changed = asyncio.Event()
        self._generators: list[asyncio.Task[None]] = []
        self._outstanding: set[asyncio.Task[None]] = set()
        upgrade = self._scenario.upgrade
        first, *_, last = map(upgrade.get_format_version, upgrade.releases)
        self._features = [name for name, item in FEATURES.items() if first < item.release <= last]

    async def start(self) -> None:
        for tenant in self._tenants:
            states = await self._fetch_all(tenant, "/v1/servers", _Page[ServerState])
            self._history.initial_states += states
            for state in states:
                self._add_key(tenant, state.id)
        await self._client.open_connections(round(self._requests_per_s * EXPECTED_MAX_LATENCY_S))
        self._generators = [
            self._tasks.spawn(self._generate_requests()),
            self._tasks.spawn(self._generate_feature_probes()),
            *(self._tasks.spawn(self._generate_writes(item)) for item in self._keep_alive_clients),
        ]

    async def set_rate(self, requests_per_s: float) -> None:
        self._requests_per_s = requests_per_s
        self._rate_changed.set()

    async def get_counts(self) -> tuple[int, int]:
        """Return the number of finished requests, and of refused attempts."""
        return len(self._history.calls), self._client.refused_count

    async def create_guest(self, memory_mib: int, pool: str) -> Guest | None:
        """Return None if the create did not succeed; the history then says why."""
        defaults, tenant = self._scenario.guests, self._random.choice(self._tenants)
        (rate,) = self._random.choices(
            defaults.dirty_rates, [item.share for item in defaults.dirty_rates]
        )
        workload = Workload(
            seed=self._random.getrandbits(63),
            dirty_mib_per_s=rate.mib_per_s,
            working_set_ratio=rate.working_set_ratio,
            connection_limit=defaults.connection_count + SPARE_CONNECTION_COUNT,
        )
        label, priority = self._draw_values()
        (rule_count,) = self._random.choices(
            defaults.flow_rules_per_guest, [item.share for item in defaults.flow_rules_per_guest]
        )
        rules = build_rules(rule_count.count)
        body = {
            "memory_mib": memory_mib,
            "pool": pool,
            "label": label,
            "priority": priority,
            "user_data": encode_user_data(workload),
            "rules": rules,
        }
        call = ApiCall("create", time.time(), tenant, "", label, priority)
        if (content := await self._client.send(call, "POST", "/v1/servers", body)) is None:
            return None
        state = _state_decoder.decode(content)
        call.server_id = state.id
        self._client.record_state(call, state)
        self._add_key(tenant, state.id)
        server = msgspec.json.decode(content, type=_CreatedServer)
        return Guest(
            state.id,
            tenant,
            memory_mib,
            server.address,
            server.floating_address,
            server.volume_id,
            workload.seed,
            defaults.connection_count,
            defaults.disk_writes_per_s,
            initial=False,
            rules=tuple(format_rule(**rule) for rule in rules),
        )

    async def delete_guest(self, guest: Guest) -> None:
        call = ApiCall("delete", time.time(), guest.tenant, guest.guest_id)
        self._deleted_ids.add(guest.guest_id)
        await self._client.send(call, "DELETE", f"/v1/servers/{guest.guest_id}")
        key = (guest.tenant, guest.guest_id)
        asyncio.get_running_loop().call_later(DELETED_KEY_RETENTION_S, self._remove_key, key)

    async def change_rules(self, guest: Guest) -> None:
        if change := await toggle_ports(self._client, guest):
            flows = self._flows_by_guest.setdefault(guest.guest_id, {})
            await probe_flows(change, guest.floating_address, flows)
            self._history.rule_changes.append(change)

    async def fetch_placements(self) -> list[Placement]:
        return await self._fetch_all("", "/admin/guests", _Page[Placement])

    async def stop(self) -> None:
        for task in self._generators:
            task.cancel()
        await asyncio.gather(*self._generators, *self._outstanding, return_exceptions=True)

    async def finish(self) -> None:
        """Read every record once more, so that the history shows any lost write."""
        tenants = iter(self._tenants)

        async def list_tenants() -> None:
            for tenant in tenants:
                after: str | None = ""
                while after is not None:
                    after = await self._list_servers(tenant, after, MAX_PAGE_SIZE, time.time())
                if time.time() > deadline:  # The API is down, as A1 reports.
                    return

        deadline = time.time() + MAX_RETRY_DURATION_S
        await asyncio.gather(*(list_tenants() for _ in range(4)))
        if next(tenants, None):
            self._history.observer_errors.append("the final lists of servers are incomplete")
        for name in self._features:
            await self._probe_feature(name)
        save_history(self._history, self._directory, "api")

    async def _fetch_all(self, tenant: str, path: str, page_type: type[_Page[T]]) -> list[T]:
        items: list[T] = []
        after: str | None = ""
        while after is not None:
            query = f"?limit={MAX_PAGE_SIZE}" + (after and f"&after={after}")
            page = await self._client.fetch(tenant, path + query, page_type)
            items, after = items + page.items, page.next
        return items

    def _add_key(self, tenant: str, server_id: str) -> None:
        self._keys.insert(self._random.randint(0, len(self._keys)), (tenant, server_id))
        weights = self._cumulative_weights
        weight = len(self._keys) ** -self._scenario.api.zipf_exponent
        weights.append(weight + (weights[-1] if weights else 0))

    def _remove_key(self, key: tuple[str, str]) -> None:
        self._keys.remove(key)
        self._cumulative_weights.pop()

    def _draw_key(self) -> tuple[str, str]:
        if self._last_written and self._random.random() < FOLLOW_UP_RATIO:
            return self._last_written
        weights = self._cumulative_weights
        return self._keys[bisect.bisect_left(weights, self._random.random() * weights[-1])]

    def _draw_values(self) -> tuple[str, int]:
        """Unique values. The second "=" and the non-ASCII letter test the column split."""
        number = next(self._values)
        return f"key-{number % 7}=é={number}", number

    def _spawn_request(self, request: Coroutine[Any, Any, None]) -> asyncio.Task[None]:
        task = self._tasks.spawn(request)
        self._outstanding.add(task)
        task.add_done_callback(self._outstanding.discard)
        if len(self._outstanding) > MAX_OUTSTANDING_COUNT:
            raise OverflowError(f"over {MAX_OUTSTANDING_COUNT} API requests are outstanding")
        return task

    async def _generate_requests(self) -> None:
        scheduled = time.time()
        while True:
            self._rate_changed.clear()
            rate = self._requests_per_s
            scheduled += self._random.expovariate(rate) if rate else 3600
            delay_s = scheduled - time.time()
            if delay_s > 0 and await wait_for_event(self._rate_changed, delay_s):
                scheduled = time.time()
            elif rate and self._keys:
                # Timers have a resolution of 1 ms, and may fire that much early.
                self._spawn_request(self._send_request(min(scheduled, time.time())))

    async def _generate_writes(self, client: RecordingClient) -> None:
        """One write at a time, so that `client` opens a connection only after a close."""
        while True:
            await asyncio.sleep(KEEP_ALIVE_INTERVAL_S)
            if self._keys:
                update = self._update_server(client, *self._draw_key(), time.time())
                await asyncio.wait([self._spawn_request(update)])  # `stop` lets it finish.

    async def _send_request(self, scheduled: float) -> None:
        load, (tenant, server_id) = self._scenario.api, self._draw_key()
        if self._random.random() >= load.read_ratio:
            await self._update_server(self._client, tenant, server_id, scheduled)
        elif self._random.random() < load.list_share_of_reads:
            # The page that starts just before the key's ID, or the tenant's first one.
            start = server_id[:8] + "-0000-0000-0000-000000000000"
            after = self._random.choice(("", start))
            await self._list_servers(tenant, after, LIST_PAGE_SIZE, scheduled)
        else:
            call = ApiCall("get", scheduled, tenant, server_id)
            if content := await self._client.send(call, "GET", f"/v1/servers/{server_id}"):
                self._client.record_state(call, _state_decoder.decode(content))

    async def _update_server(
        self, client: RecordingClient, tenant: str, server_id: str, scheduled: float
    ) -> None:
        self._last_written = (tenant, server_id)
        label, priority = self._draw_values()
        choices: list[dict[str, Any]] = [{"label": label}, {"priority": priority}]
        body = self._random.choice([*choices, choices[0] | choices[1]])
        key, path = secrets.token_hex(12), f"/v1/servers/{server_id}"
        call = ApiCall("update", scheduled, tenant, server_id, **body)
        call.is_keep_alive = client is not self._client
        if not (content := await client.send(call, "PATCH", path, body, key)):
            return
        self._client.record_state(call, _state_decoder.decode(content))
        if self._random.random() < REPLAY_RATIO:
            await asyncio.sleep(self._random.uniform(0, 0.5))
            call = ApiCall("replay", time.time(), tenant, server_id, **body)
            if content := await self._client.send(call, "PATCH", path, body, key):
                self._client.record_state(call, _state_decoder.decode(content))

    async def _list_servers(
        self, tenant: str, after: str, limit: int, scheduled: float
    ) -> str | None:
        call = ApiCall("list", scheduled, tenant, after)
        path = f"/v1/servers?limit={limit}" + (after and f"&after={after}")
        if not (content := await self._client.send(call, "GET", path)):
            return None
        page = _page_decoder.decode(content)
        call.last_page = page.next is None
        for state in page.items:
            self._client.record_state(call, state)
        return page.next

    async def _generate_feature_probes(self) -> None:
        for name in itertools.cycle(self._features):
            await asyncio.sleep(FEATURE_PROBE_INTERVAL_S)
            self._spawn_request(self._probe_feature(name))

    async def _probe_feature(self, name: str) -> None:
        feature = FEATURES[name]
        keys = (key for key in reversed(self._keys) if key[1] not in self._deleted_ids)
        if (key := next(keys, None)) is not None:
            call = ApiCall("feature", time.time(), key[0], key[1], name)
            await self._client.send(call, feature.method, feature.path.format(key[1]), feature.body)
