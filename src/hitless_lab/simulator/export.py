"""Turns a live fleet into a scenario, for `hitless plan --export-scenario`."""

import itertools
import json
import re
from collections.abc import Iterable, Sequence
from typing import Any

import msgspec

from hitless.orchestrator.model.plan import Plan
from hitless.orchestrator.planning.drain.links import get_host_rate
from hitless.placement.model import Guest, Host

_HEADER = """\
# Exported by `hitless plan`. Rehearse it with `hitless lab simulate`.
# Dirty rates are those measured at the export. Add a [churn] table for creates and deletes.
# The plan's selection, stages and budgets are omitted, since hosts and racks have other names here.
"""
_POLICY_KEYS = (
    "max_hosts_in_maintenance",
    "max_hosts_in_maintenance_per_rack",
    "max_deferred_hosts",
    "copy_ahead_hosts",
    "soak_s",
    "window_s",
    "create_reserve_ratio",
    "max_throttle_ratios",
)
_NO_DEADLINE_S = 30 * 86400


def format_scenario(plan: Plan, hosts: Iterable[Host]) -> str:
    """Return TOML in which the scenario's host N is the Nth entry of `host_classes`."""
    ordered = sorted(hosts, key=lambda host: (_split_numbers(host.rack), _split_numbers(host.name)))
    rebooting = {node.name for node in plan.nodes if node.strategy == "reboot"}
    roles = [node.role for node in plan.nodes if not node.runs_guests]
    racks = itertools.groupby(ordered, key=lambda host: host.rack)
    policy = msgspec.to_builtins(plan.policy)
    uplinks = [host.rack_uplink_mib_per_s for host in ordered if host.rack_uplink_mib_per_s]
    fleet = {
        "control_node_count": min(max(roles.count("control"), 1), 7),
        "network_node_count": min(max(roles.count("network"), 1), 64),
        "host_count": len(ordered),
        "racks": [{"count": 1, "host_count": len(list(members))} for _, members in racks],
        "reboot_required_ranges": [[i, i] for i, h in enumerate(ordered) if h.name in rebooting],
        "reboot_required_roles": sorted(
            {node.role for node in plan.nodes if node.name in rebooting} & {"control", "network"}
        ),
        "reboot_duration_s": plan.reboot_duration_s,
    }
    return "\n".join(
        [
            _HEADER,
            f"deadline_s = {_NO_DEADLINE_S}",
            *_format_table("upgrade", {key: policy[key] for key in _POLICY_KEYS if key in policy}),
            *_format_table("migration", {"rack_uplink_mib_per_s": min(uplinks, default=0)}),
            *_format_table("fleet", fleet),
            "host_classes = [",
            *(f"  {_format_value(_describe_host(h))},  # {json.dumps(h.name)}" for h in ordered),
            "]",
            *_format_table("guests", {"sizes": []}),
            "named_guests = [",
            *_format_guests(ordered),
            "]\n",
        ]
    )


def _split_numbers(name: str) -> list[Any]:
    """Return a key that sorts "host-2" before "host-10"."""
    return [int(part) if i % 2 else part for i, part in enumerate(re.split(r"([0-9]+)", name))]


def _get_name(text: str) -> str:
    return re.sub(r"\A[^A-Za-z0-9]|[^A-Za-z0-9_.-]", "0", text or "0")[:63]


def _describe_host(host: Host) -> dict[str, Any]:
    return {
        "count": 1,
        "memory_mib": host.memory_mib,
        "pool": _get_name(host.pool),
        "migration_mib_per_s": get_host_rate(host),
    }


def _format_guests(hosts: Sequence[Host]) -> list[str]:
    return [
        f"  {_format_value(_describe_guest(guest, index))},"
        for index, host in enumerate(hosts)
        for guest in host.guests
    ]


def _describe_guest(guest: Guest, host_index: int) -> dict[str, Any]:
    working_set_mib = guest.memory_mib if guest.working_set_mib is None else guest.working_set_mib
    return {
        "name": _get_name(guest.guest_id),
        "hosts": [host_index],
        "memory_mib": guest.memory_mib,
        "dirty_mib_per_s": guest.dirty_mib_per_s or 0,
        "working_set_ratio": round(min(working_set_mib / guest.memory_mib, 1), 4),
        "migratable": None if guest.migratable else False,
        "handoff": None if guest.handoff else False,
        "group": _get_name(guest.group_id) if guest.group_id else None,
        "group_scope": guest.group_scope if guest.group_id else None,
    }


def _format_table(name: str, values: dict[str, Any]) -> list[str]:
    pairs = (f"{key} = {_format_value(item)}" for key, item in values.items() if item is not None)
    return [f"\n[{name}]", *pairs]


def _format_key(key: str) -> str:
    return key if re.fullmatch(r"[A-Za-z0-9_-]+", key) else json.dumps(key)


def _format_value(value: Any) -> str:
    """One line, which a TOML library cannot be told to write. JSON's scalars are valid TOML."""
    if isinstance(value, dict):
        pairs = (
            f"{_format_key(key)} = {_format_value(item)}"
            for key, item in value.items()
            if item is not None
        )
        return f"{{ {', '.join(pairs)} }}"
    if isinstance(value, list):
        return f"[{', '.join(map(_format_value, value))}]"
    return json.dumps(value)
