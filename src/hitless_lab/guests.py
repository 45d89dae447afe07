"""Creates a lab's tenants and initial guests through the cloud's API."""

import asyncio
import contextlib
import random
import socket
import time
import uuid
from collections.abc import Collection
from typing import Any

import httpx

from hitless.orchestrator.runtime.calls import run_concurrently
from hitless_cloud.services.limits import MAX_RULE_COUNT
from hitless_lab.checker.limits import TOGGLED_PORTS
from hitless_lab.clients import create_api_client
from hitless_lab.description import LabDescription, LabError, LabGuest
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

_CONNECTION_COUNT = 16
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
    group_ids: dict[str, str] = {}
    guests: dict[str, LabGuest] = {}
    async with create_api_client(description) as api:
        for tenant in description.tenants:
            path = f"/admin/tenants/{tenant.tenant_id}"
            await _send_write(api, "PUT", path, {"token": tenant.token})
        for plan in layout.guests:
            if plan.group and plan.group not in group_ids:
                body = {"name": plan.group, "scope": plan.group_scope}
                tenant_id = description.tenants[plan.tenant_index].tenant_id
                group = await _send_write(api, "POST", "/v1/groups", body, tenant_id)
                group_ids[plan.group] = group["id"]
    remaining = iter(layout.guests)

    async def create_guests() -> None:
        async with create_api_client(description) as api:
            for plan in remaining:
                workload = create_workload(description.scenario.seed, plan)
                body = build_create_body(plan, workload)
                body |= {"host": plan.host, "group_id": group_ids.get(plan.group)}
                tenant_id = description.tenants[plan.tenant_index].tenant_id
                server = await _send_write(api, "POST", "/v1/servers", body, tenant_id)
                guests[plan.name] = LabGuest(
                    plan=plan,
                    guest_id=server["id"],
                    address=server["address"],
                    floating_address=server["floating_address"],
                    workload=workload,
                    volume_id=server["volume_id"],
                )

    await run_concurrently(*(create_guests() for _ in range(_CONNECTION_COUNT)))
    return tuple(guests[plan.name] for plan in layout.guests)


async def _send_write(
    api: httpx.AsyncClient, method: str, path: str, body: dict[str, Any], tenant_id: str = ""
) -> Any:
    headers = {"Idempotency-Key": str(uuid.uuid4())} | (
        {"X-Tenant": tenant_id} if tenant_id else {}
    )
    deadline = time.monotonic() + _RETRY_TIMEOUT_S
    while True:
        try:
            response = await api.request(method, path, json=body, headers=headers)
            if response.is_success:
                return response.json()
            failure = f"{response.status_code} {response.text[:300]}"
            is_retryable = "Retry-After" in response.headers
        except httpx.TransportError as error:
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
