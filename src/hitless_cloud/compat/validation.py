"""Bounds what a node says about itself, since other nodes and shared statements depend on it."""

import contextlib
import ipaddress
import time

import msgspec

from hitless.rpc.peer import RemoteError, split_address
from hitless_cloud.compat.membership import Heartbeat, Registration, RegistrationRefusedError

MAX_TEXT_LENGTH = 512  # In UTF-8 that fits the 2,704 bytes of an index entry.
MAX_INCARNATION_COUNT = 1024  # Of one node, in each `_COUNT_INTERVAL_S`.
_COUNT_INTERVAL_S = 15.0
_MAX_QUANTITY = 1 << 31  # In MiB, or MiB/s.


def _is_valid_text(text: str) -> bool:
    return len(text) <= MAX_TEXT_LENGTH and "\0" not in text


def is_unicast_address(address: str) -> bool:
    with contextlib.suppress(ValueError):
        parsed = ipaddress.IPv4Address(address)
        return not (parsed.is_unspecified or parsed.is_multicast or int(parsed) == 0xFFFFFFFF)
    return False


def _is_endpoint(address: str) -> bool:
    with contextlib.suppress(ValueError):
        return bool(split_address(address))
    return False


def check_incarnation(node: str, incarnation: str) -> None:
    if not _is_valid_text(incarnation) or incarnation.partition(":")[0] != node:
        quoted = repr(incarnation[:MAX_TEXT_LENGTH])
        raise RemoteError("refused", f"incarnation {quoted} is not one of node {node}")


def check_registration(registration: Registration) -> None:
    """Raises RegistrationRefusedError. An address that the node's role does not use is empty."""
    node = registration.node
    fields = {**msgspec.structs.asdict(node), "component": registration.component}
    for name, value in {**fields, "release": registration.release}.items():
        if not isinstance(value, str):
            is_valid, expected = 0 <= value < _MAX_QUANTITY, f"in the range 0 to {_MAX_QUANTITY}"
        elif not _is_valid_text(value):
            is_valid, expected = False, f"text of at most {MAX_TEXT_LENGTH} characters without NUL"
        elif value and name in ("tunnel_address", "health_address"):
            is_valid, expected = is_unicast_address(value), "a unicast IPv4 address"
        elif value and name in ("agent_address", "migration_address"):
            is_valid, expected = _is_endpoint(value), "of the form HOST:PORT"
        else:
            continue
        if not is_valid:
            quoted = repr(value)[:MAX_TEXT_LENGTH]
            raise RegistrationRefusedError(f"{name}={quoted} of {node.name} is not {expected}")


class HeartbeatValidator:
    """Heartbeats need no registration, and all nodes' are stored by the same statements."""

    def __init__(self) -> None:
        self._incarnations: dict[str, set[str]] = {}  # The recently heard ones, by node.
        self._reset_at = 0.0

    def check_heartbeat(self, node: str, heartbeat: Heartbeat) -> None:
        """Raises RemoteError."""
        known_epoch, acknowledged_epoch = heartbeat.known_epoch, heartbeat.acknowledged_epoch
        if not (-1 <= known_epoch < 1 << 63 and 0 <= acknowledged_epoch < 1 << 63):
            message = f"{known_epoch=} or {acknowledged_epoch=} is out of range"
            raise RemoteError("refused", message)
        if (now := time.monotonic()) >= self._reset_at:
            self._incarnations, self._reset_at = {}, now + _COUNT_INTERVAL_S
        heard = self._incarnations.setdefault(node, set())
        if heartbeat.incarnation not in heard:
            check_incarnation(node, heartbeat.incarnation)
            if len(heard) >= MAX_INCARNATION_COUNT:
                message = f"{node} has over {MAX_INCARNATION_COUNT} incarnations"
                raise RemoteError("overloaded", message)
            heard.add(heartbeat.incarnation)
