"""Changes a guest's security rules through the API, and probes the effect."""

import asyncio
import contextlib
import socket
import time

import msgspec

from hitless_lab.checker.history import ApiCall, Guest, RuleChange
from hitless_lab.checker.limits import MAX_RULE_DELAY_S, PING_TIMEOUT_S
from hitless_lab.guest.protocol import RAW_ECHO_PORT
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


RAW_ECHO_RULE = Rule("udp", RAW_ECHO_PORT, RAW_ECHO_PORT)


async def toggle_raw_port(client: RecordingClient, guest: Guest) -> RuleChange | None:
    """Open the guest's raw echo port if it is closed, or close it. None if the API refuses."""
    path = f"/v1/servers/{guest.guest_id}/rules"

    async def get_rules() -> RuleList | None:
        call = ApiCall("get_rules", time.time(), guest.tenant, guest.guest_id)
        body = await client.send(call, "GET", path)
        return None if body is None else msgspec.json.decode(body, type=RuleList)

    if (current := await get_rules()) is None:
        return None
    permitted = RAW_ECHO_RULE not in current.rules
    rules = [rule for rule in current.rules if rule != RAW_ECHO_RULE] + [RAW_ECHO_RULE] * permitted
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
        with contextlib.suppress(OSError):  # Includes the timeout.
            probe.connect((address, RAW_ECHO_PORT))
            probe.send(bytes(32))
            async with asyncio.timeout(PING_TIMEOUT_S):
                return bool(await asyncio.get_running_loop().sock_recv(probe, 64))
        return False
