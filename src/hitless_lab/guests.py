"""Creates a lab's tenants and initial guests through the cloud's API."""

import asyncio
import contextlib
import random
import socket
import time
import uuid
from collections.abc import Awaitable, Callable, Collection, Iterable, Mapping
from typing import Any, TypeVar

import msgspec

from hitless.rpc.tasks import run_concurrently
from hitless.rpc.tls import create_anonymous_context
from hitless_cloud.services.limits import MAX_RULE_COUNT
from hitless_lab.checker.limits import TOGGLED_PORTS
from hitless_lab.description import LabDescription, LabError, LabGuest, LabTenant
from hitless_lab.guest.protocol import (
    BULK_PORT,
    MAX_FLOW_COUNT,
    SERVICE_PORT,
    Operation,
    Workload,
    encode_request,
    encode_user_data,
)
from hitless_lab.layout import Layout, PlannedGuest
from hitless_lab.load.http_client import HttpClient

T = TypeVar("T")
_MIN_CONNECTION_COUNT = 16
_REQUEST_TIMEOUT_S = 10
_RETRY_TIMEOUT_S = 60
_FIRST_FILLER_PORT = 10_000
SPARE_CONNECTION_COUNT = 14  # For volume requests, checks and the probes of new connections.
_PING_BATCH_SIZE = 100


def create_workload(seed: int, plan: PlannedGuest) -> Workload:
    traffic = plan.traffic
    bulk_count = traffic.tcp_stream_count + traffic.udp_flow_count + 1 if traffic else 0
    return Workload(
        seed=random.Random(f"workload-{seed}-{plan.name}").getrandbits(63),
        dirty_mib_per_s=plan.dirty_mib_per_s,
        working_set_ratio=plan.working_set_ratio,
        busy_s=plan.busy_s,
        idle_s=plan.idle_s,
        idle_mib_per_s=plan.idle_mib_per_s,
        connection_limit=plan.connection_count + SPARE_CONNECTION_COUNT + bulk_count,
        bulk_flow_count=traffic.udp_flow_count if traffic else 0,
        serves_ephemeral_port=True,
        resident_ratio=plan.resident_ratio,
        writes_randomly=plan.writes_randomly,
        changed_word_count=plan.changed_word_count,
    )


def build_rules(rule_count: int, *, has_traffic: bool = False) -> list[dict[str, Any]]:
    """Return the rules that probes and loads need, and unused ports up to `rule_count` rules."""
    rule_count = min(rule_count, MAX_RULE_COUNT - len(TOGGLED_PORTS))
    ranges = [(SERVICE_PORT, SERVICE_PORT)]
    if has_traffic:
        ranges.append((BULK_PORT, BULK_PORT + MAX_FLOW_COUNT - 1))
    ports = [(protocol, *bounds) for bounds in ranges for protocol in ("tcp", "udp")]
    fillers = (_FIRST_FILLER_PORT + 2 * index for index in range(rule_count - 1 - len(ports)))
    ports += [("tcp", port, port) for port in fillers]
    rules = [{"protocol": name, "port_min": first, "port_max": last} for name, first, last in ports]
    return [{"protocol": "icmp"}, *rules]


def build_planned_rules(plan: PlannedGuest) -> list[dict[str, Any]]:
    return build_rules(plan.flow_rule_count, has_traffic=plan.traffic is not None)


def build_create_body(plan: PlannedGuest, workload: Workload) -> dict[str, Any]:
    """Return the body of POST /v1/servers, without a host or a group."""
    return {
        "name": plan.name,
        "memory_mib": plan.memory_mib,
        "pool": plan.pool,
        "migratable": plan.migratable,
        "handoff": plan.handoff,
        "user_data": encode_user_data(workload),
        "volume_size_gb": plan.volume_size_gb,
        "rules": build_planned_rules(plan),
    }


async def create_initial_guests(
    description: LabDescription, layout: Layout
) -> tuple[LabGuest, ...]:
    """Return once every create is accepted."""
    api = HttpClient(description.api_url, create_anonymous_context(description.authority))
    tenants, group_ids, guests = description.tenants, dict[str, str](), dict[str, LabGuest]()

    async def create_tenant(tenant: LabTenant) -> None:
        path, body = f"/admin/tenants/{tenant.tenant_id}", {"token": tenant.token}
        await _send_write(api, description, "PUT", path, body)

    async def create_group(plan: PlannedGuest) -> None:
        body, tenant = {"name": plan.group, "scope": plan.group_scope}, tenants[plan.tenant_index]
        group = await _send_write(api, description, "POST", "/v1/groups", body, tenant)
        group_ids[plan.group] = group["id"]

    async def create_guest(plan: PlannedGuest) -> None:
        workload = create_workload(description.scenario.seed, plan)
        body, tenant = build_create_body(plan, workload), tenants[plan.tenant_index]
        body |= {"host": plan.host, "group_id": group_ids.get(plan.group)}
        server = await _send_write(api, description, "POST", "/v1/servers", body, tenant)
        guests[plan.name] = LabGuest(
            plan=plan,
            guest_id=server["id"],
            address=server["address"],
            floating_address=server["floating_address"],
            workload=workload,
            volume_id=server["volume_id"],
        )

    concurrency = max(_MIN_CONNECTION_COUNT, len(description.machines))
    with contextlib.closing(api):
        await _run_on_each(create_tenant, tenants, concurrency)
        groups = {plan.group: plan for plan in layout.guests if plan.group}
        await _run_on_each(create_group, groups.values(), concurrency)
        await _run_on_each(create_guest, layout.guests, concurrency)
    return tuple(guests[plan.name] for plan in layout.guests)


async def _run_on_each(
    function: Callable[[T], Awaitable[None]], items: Iterable[T], concurrency: int
) -> None:
    remaining = iter(items)

    async def run_remaining() -> None:
        for item in remaining:
            await function(item)

    await run_concurrently(*(run_remaining() for _ in range(concurrency)))


async def _send_write(
    api: HttpClient,
    description: LabDescription,
    method: str,
    path: str,
    body: Mapping[str, object],
    tenant: LabTenant | None = None,
) -> Any:
    headers = f"Authorization: Bearer {description.admin_token}\r\n"
    headers += f"Idempotency-Key: {uuid.uuid4()}\r\n"
    headers += f"X-Tenant: {tenant.tenant_id}\r\n" if tenant else ""
    content, deadline = msgspec.json.encode(body), time.monotonic() + _RETRY_TIMEOUT_S
    while True:
        try:
            response = await api.send_request(method, path, headers, content, _REQUEST_TIMEOUT_S)
            if 200 <= response.status < 300:
                return msgspec.json.decode(response.body)
            failure = f"{response.status} {response.body[:300].decode(errors='replace')}"
            is_retryable = response.retry_after_s is not None
        except OSError as error:
            failure, is_retryable = repr(error), True
        if not is_retryable or time.monotonic() >= deadline:
            raise LabError(f"{method} {path} failed: {failure}")
        await asyncio.sleep(0.2)


async def find_unresponsive_addresses(addresses: Collection[str]) -> set[str]:
    """Send one echo request to each guest, and return the addresses that did not answer."""
    unresponsive, request = set(addresses), encode_request(Operation.ECHO, 0)
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as probe:
        probe.setblocking(False)

        async def receive_replies(delay_s: float) -> None:
            await asyncio.sleep(delay_s)
            with contextlib.suppress(BlockingIOError):
                while True:
                    unresponsive.discard(probe.recvfrom(2048)[1][0])

        for count, address in enumerate(addresses, 1):
            probe.sendto(request, (address, SERVICE_PORT))
            if count % _PING_BATCH_SIZE == 0:
                await receive_replies(0.01)
        await receive_replies(0.1)
    return unresponsive
