"""Restarts ovn-controller while its flows and its chassis stay in place."""

import time
from collections.abc import Sequence

from hitless_openstack.node.programs import CommandError, get_component_prefix, run_program

_WAIT_KEY = "ovn-ofctrl-wait-before-clear"
_OWNER_KEY = "hitless-has-set-wait"  # Without it, the value of _WAIT_KEY is the operator's.
_POLL_INTERVAL_S = 0.05


def stop_controller(unit: str, flow_wait_s: float) -> None:
    """On SIGTERM, ovn-controller would delete its chassis and its tunnels."""
    prefix = get_component_prefix()
    if not get_external_id(prefix, _WAIT_KEY):
        values = {_WAIT_KEY: round(flow_wait_s * 1000), _OWNER_KEY: "true"}
        _run_vsctl(prefix, "set", *(f"external_ids:{key}={item}" for key, item in values.items()))
    pid = _get_main_pid(unit)
    _run_appctl("exit", "--restart")
    while pid != "0" and _get_main_pid(unit) == pid:
        time.sleep(_POLL_INTERVAL_S)


def wait_for_controller() -> None:
    """Return once the new flows have replaced the old ones, so that a gate tests the new ones."""
    prefix = get_component_prefix()
    if (status := _run_appctl("connection-status")) != "connected":
        raise CommandError(f"the southbound connection of ovn-controller is {status!r}")
    time.sleep(int(get_external_id(prefix, _WAIT_KEY) or 0) / 1000)
    if get_external_id(prefix, _OWNER_KEY):
        # After a restart of ovs-vswitchd, no flow would exist during the wait.
        _run_vsctl(prefix, "remove", "external_ids", _WAIT_KEY, _OWNER_KEY)


def get_external_id(prefix: Sequence[str], key: str) -> str:
    return get_switch_column(prefix, f"external_ids:{key}")


def get_switch_column(prefix: Sequence[str], column: str) -> str:
    return _run_vsctl(prefix, "get", column).strip('"')


def list_userspace_bridges(prefix: Sequence[str]) -> list[str]:
    arguments = ("--bare", "--columns=name", "find", "Bridge", "datapath_type=netdev")
    return sorted(run_program(*prefix, "ovs-vsctl", "--timeout=10", *arguments).split())


def _run_vsctl(prefix: Sequence[str], verb: str, *arguments: str) -> str:
    options = ("--timeout=10", "--no-wait", "--if-exists")
    return run_program(*prefix, "ovs-vsctl", *options, verb, "Open_vSwitch", ".", *arguments)


def _run_appctl(*arguments: str) -> str:
    options = ("--timeout=30", "--target=ovn-controller")
    return run_program(*get_component_prefix(), "ovn-appctl", *options, *arguments)


def _get_main_pid(unit: str) -> str:
    return run_program("systemctl", "show", "--property=MainPID", "--value", "--", unit)
