"""Changes a guest's security rules through the API, and probes the effect."""

import asyncio
import contextlib
import itertools
import random
import socket
import time

import msgspec

from hitless_lab.checker.history import ApiCall, Guest, RuleChange
from hitless_lab.checker.limits import MAX_RULE_DELAY_S, PING_TIMEOUT_S, TOGGLED_PORTS
from hitless_lab.guest.protocol import (
    EPHEMERAL_SERVICE_PORT,
    RAW_ECHO_PORT,
    Operation,
    encode_request,
)
from hitless_lab.load.client import RecordingClient

POLL_INTERVAL_S = 0.1


class Rule(msgspec.Struct, frozen=True):
    protocol: str
    port_min: int = 0
    port_max: int = 0
    source_network: str = "0.0.0.0/0"


class RuleList(msgspec.Struct):
    rules: list[Rule]
    rules_applied: bool


TOGGLED_RULES = [Rule(protocol, port, port) for protocol, port in TOGGLED_PORTS]
_SOCKET_TYPES = {"TCP": socket.SOCK_STREAM, "UDP": socket.SOCK_DGRAM}


async def toggle_ports(client: RecordingClient, guest: Guest) -> RuleChange | None:
    """Open the guest's TOGGLED_PORTS if they are closed, or close them. None if the API refuses."""
    path = f"/v1/servers/{guest.guest_id}/rules"

    async def get_rules() -> RuleList | None:
        call = ApiCall("get_rules", time.time(), guest.tenant, guest.guest_id)
        body = await client.send(call, "GET", path)
        return None if body is None else msgspec.json.decode(body, type=RuleList)

    if (current := await get_rules()) is None:
        return None
    permitted = TOGGLED_RULES[0] not in current.rules
    rules = [
        rule for rule in current.rules if rule not in TOGGLED_RULES
    ] + TOGGLED_RULES * permitted
    call = ApiCall("put_rules", time.time(), guest.tenant, guest.guest_id)
    if await client.send(call, "PUT", path, {"rules": rules}) is None:
        return None
    change = RuleChange(guest.guest_id, permitted, call.finished, call.finished)
    while change.checked_until - call.finished <= MAX_RULE_DELAY_S:
        await asyncio.sleep(POLL_INTERVAL_S)
        change.checked_until = time.time()
        if (current := await get_rules()) is not None and current.rules_applied:
            change.applied_at = time.time()
            change.reachable = await _probe_raw_port(guest.floating_address)
            break
    return change


async def _probe_raw_port(address: str) -> bool:
    """From a new source port, so that no tracked connection admits the datagram."""
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM | socket.SOCK_NONBLOCK) as probe:
        return await _is_answered(probe, (address, RAW_ECHO_PORT))


async def probe_flows(change: RuleChange, address: str, flows: dict[str, socket.socket]) -> None:
    """Open `flows` to the ephemeral port once it is permitted, and try them once it is not."""
    if change.applied_at is not None and not change.permitted:
        results = await asyncio.gather(*map(_is_answered, flows.values()))
        change.surviving_flows = list(itertools.compress(flows, results))
    if change.permitted and change.reachable:
        for flow in flows.values():
            flow.close()  # Only now does the guest learn of it, and free its connection.
        for protocol, kind in _SOCKET_TYPES.items():
            flows[protocol] = socket.socket(type=kind | socket.SOCK_NONBLOCK)
            await _is_answered(flows[protocol], (address, EPHEMERAL_SERVICE_PORT))


async def _is_answered(probe: socket.socket, new_peer: tuple[str, int] | None = None) -> bool:
    loop, request_id = asyncio.get_running_loop(), random.getrandbits(64)
    with contextlib.suppress(OSError):  # Includes the timeout.
        async with asyncio.timeout(PING_TIMEOUT_S):
            if new_peer:
                await loop.sock_connect(probe, new_peer)
            probe.send(encode_request(Operation.ECHO, request_id))
            while content := await loop.sock_recv(probe, 4096):
                if request_id.to_bytes(8, "little") in content:  # Not a late, earlier reply.
                    return True
    return False
