"""Usage: ceph_node.py ACTION... Runs the steps of a Ceph upgrade on one node, in that order.

It is part of a bundle, whose `cloud_format_version` is Ceph's major version and whose optional
install.sh installs the packages. Each action is idempotent.
"""

import json
import os
import re
import socket
import struct
import subprocess
import sys
import time
import tomllib
from collections.abc import Callable
from pathlib import Path
from typing import Any

BUNDLE_DIRECTORY = Path(__file__).parent
DATA_DIRECTORY = Path("/var/lib/ceph")
SOCKET_DIRECTORY = Path("/run/ceph")
UNIT_DIRECTORY = Path("/etc/systemd/system")
PROGRAM_DIRECTORY = Path("/usr/bin")
KEYRING_PATH = "/etc/ceph/ceph.client.hitless.keyring"  # `keyring` in ceph.conf may name another.
WAIT_TIMEOUT_S = 900.0
PROBE_TIMEOUT_S = 15.0  # Longer than an election of the monitors.
_REQUEST_TIMEOUT_S = 30
_POLL_INTERVAL_S = 1.0
_MIN_MONITOR_COUNT = 3
# Before 18.2.5, Reef's `osd dump` has such scores of the read balancer, which are not JSON.
_NON_FINITE_NUMBER = re.compile(r'(?<=":)-?(inf|nan)(?=[,}])')
_UNRECOVERED_STATES = {"degraded", "undersized", "peering", "recovering", "recovery_wait", "stale"}


class StepError(Exception):
    """A condition does not hold. The message names it for the operator."""


def run_program(*command: str) -> str:
    try:
        result = subprocess.run(command, capture_output=True, text=True, timeout=WAIT_TIMEOUT_S)
    except (OSError, subprocess.TimeoutExpired) as error:
        raise StepError(str(error)) from None
    if result.returncode:
        output = (result.stderr.strip() or result.stdout.strip())[-1000:]
        raise StepError(f"`{' '.join(command)}` exited with {result.returncode}: {output}")
    return result.stdout


def run_ceph(*arguments: str) -> str:
    timeouts = [
        f"--{name}={_REQUEST_TIMEOUT_S}" for name in ("connect-timeout", "rados_mon_op_timeout")
    ]
    options = ["--id=hitless", f"--keyring={KEYRING_PATH}", "--format=json", *timeouts]
    return run_program("ceph", *options, *arguments)


def query_cluster(*arguments: str) -> Any:
    output = run_ceph(*arguments)
    try:
        return json.loads(_NON_FINITE_NUMBER.sub("null", output))
    except ValueError as error:
        raise StepError(f"`ceph {' '.join(arguments)}` printed no JSON: {error}") from None


def query_daemon(kind: str, name: str, prefix: str) -> Any:
    """Use the admin socket, since the `ceph` program takes ten times the CPU time of a probe."""
    try:
        with socket.socket(socket.AF_UNIX) as connection:
            connection.settimeout(5)
            connection.connect(str(SOCKET_DIRECTORY / f"ceph-{kind}.{name}.asok"))
            connection.sendall(json.dumps({"prefix": prefix}).encode() + b"\0")
            reader = connection.makefile("rb")
            return json.loads(reader.read(*struct.unpack("!I", reader.read(4))))
    except (OSError, ValueError, struct.error) as error:
        raise StepError(f"{kind}.{name} does not answer on its admin socket: {error}") from None


def wait_until(check: Callable[[], None], timeout_s: float | None = None) -> None:
    timeout_s = WAIT_TIMEOUT_S if timeout_s is None else timeout_s
    deadline = time.monotonic() + timeout_s
    while True:
        try:
            return check()
        except StepError as error:
            if time.monotonic() > deadline:
                raise StepError(f"after {timeout_s:g} s, {error}") from None
        time.sleep(_POLL_INTERVAL_S)


def read_major_version() -> int:
    manifest = tomllib.loads((BUNDLE_DIRECTORY / "manifest.toml").read_text("utf-8-sig"))
    return int(manifest["cloud_format_version"])


def parse_major_version(text: str) -> int:
    """`text` is "18.2.7", or "ceph version 18.2.7 (...) reef (stable)"."""
    return int(text.removeprefix("ceph version ").partition(".")[0])


def list_daemons(kind: str) -> list[str]:
    """Return the IDs of this node's daemons, without those whose unit is masked."""
    names = (
        path.parent.name.removeprefix("ceph-")
        for path in DATA_DIRECTORY.glob(f"{kind}/ceph-*/keyring")
    )
    return sorted(
        name
        for name in names
        if (UNIT_DIRECTORY / f"ceph-{kind}@{name}.service").resolve() != Path(os.devnull)
    )


def list_osds() -> list[str]:
    return [f"osd.{name}" for name in list_daemons("osd")]


def check_daemon(kind: str, name: str) -> None:
    """A newer version passes: a crash restarts a daemon from the packages of an earlier step."""
    version = query_daemon(kind, name, "version")["version"]
    if parse_major_version(version) < read_major_version():
        raise StepError(f"{kind}.{name} runs version {version}, not {read_major_version()}")
    if kind != "mgr":
        state = query_daemon(kind, name, "mon_status" if kind == "mon" else "status")["state"]
        if state not in ("leader", "peon", "active"):
            raise StepError(f"{kind}.{name} is in state {state}")


def check_daemons(kind: str) -> None:
    if kind == "mon" and not list_daemons(kind):
        raise StepError(f"{DATA_DIRECTORY}/mon has no monitor of the cluster `ceph`")
    for name in list_daemons(kind):
        check_daemon(kind, name)


def is_current(kind: str, name: str) -> bool:
    """Whether the daemon works, and runs the installed program and not a replaced one."""
    unit = f"ceph-{kind}@{name}.service"
    try:
        check_daemon(kind, name)
        pid = int(run_program("systemctl", "show", "--value", "--property=MainPID", unit))
        return (PROGRAM_DIRECTORY / f"ceph-{kind}").samefile(f"/proc/{pid}/exe")
    except (StepError, OSError):
        return False


def claim_osds() -> None:
    """Pass if this node's OSDs have `noout`, and may stop with all others that have it.

    Each node sets that flag before it asks, so no two nodes can overlook each other. Of those
    that may not stop together, the one with the lowest OSD keeps its flag, and goes first.
    """
    if not (own_ids := set(map(int, list_daemons("osd")))):
        return
    osds = query_cluster("osd", "dump")["osds"]
    flagged_ids = {osd["osd"] for osd in osds if "noout" in osd["state"]}
    try:
        run_ceph("osd", "ok-to-stop", *map(str, sorted(flagged_ids | own_ids)))
    except StepError:
        is_up = all(osd["up"] for osd in osds if osd["osd"] in own_ids)
        if is_up and flagged_ids & own_ids and min(flagged_ids) < min(own_ids):
            change_noout("unset-group")
        raise
    if not own_ids <= flagged_ids:
        change_noout("set-group")
        raise StepError(f"the OSDs {sorted(own_ids - flagged_ids)} did not have noout")


def check_osds_recovered() -> None:
    """The manager may still have a group's state from before the restart, which does not count."""
    up_epochs = {
        str(osd["osd"]): osd["up"] and osd["up_from"]
        for osd in query_cluster("osd", "dump")["osds"]
    }
    for name in list_daemons("osd"):
        if not (up_epoch := up_epochs.get(name)):
            raise StepError(f"osd.{name} is not up")
        reply = query_cluster("pg", "ls-by-osd", f"osd.{name}")
        if not reply["pg_ready"]:
            raise StepError("the manager has no statistics of the placement groups yet")
        for group in reply.get("pg_stats", ()):
            states = set(group["state"].split("+"))
            is_reported = int(group["reported_epoch"]) >= up_epoch
            if not is_reported or "active" not in states or states & _UNRECOVERED_STATES:
                state = group["state"] if is_reported else "not reported since the restart"
                raise StepError(f"placement group {group['pgid']} of osd.{name} is {state}")


def check_quorum() -> None:
    status = query_cluster("quorum_status")
    if missing := {mon["name"] for mon in status["monmap"]["mons"]} - {*status["quorum_names"]}:
        raise StepError(f"the monitors {sorted(missing)} are not in the quorum")


def check_monitors_upgraded() -> None:
    if (version := query_cluster("mon", "dump")["min_mon_release"]) < read_major_version():
        raise StepError(f"min_mon_release is {version}; is a monitor missing in the inventory?")


def check_managers_available() -> None:
    managers = query_cluster("mgr", "dump")
    known = {managers["active_name"], *(item["name"] for item in managers["standbys"])}
    if not (managers["available"] and known.issuperset(list_daemons("mgr"))):
        raise StepError(f"available={managers['available']} with the managers {sorted(known)}")


def install_packages(kind: str) -> None:
    if (script := BUNDLE_DIRECTORY / "install.sh").exists():
        run_program("sh", str(script))
    installed = parse_major_version(
        run_program(str(PROGRAM_DIRECTORY / f"ceph-{kind}"), "--version")
    )
    if installed != read_major_version():  # So a failed switch never downgrades a daemon.
        raise StepError(f"ceph-{kind} {installed} is installed, not {read_major_version()}")


def switch_daemons(kind: str) -> None:
    if list_daemons(kind):
        install_packages(kind)
    if names := [name for name in list_daemons(kind) if not is_current(kind, name)]:
        if kind == "mon":
            wait_until(lambda: check_monitors_may_stop(names))
        else:
            wait_until(check_monitors_upgraded)
        if kind == "osd":
            wait_until(claim_osds)
        units = [f"ceph-{kind}@{name}.service" for name in names]
        # An OSD's unit refuses a fourth start in 30 minutes. A pattern may match no unit.
        run_program("systemctl", "reset-failed", f"ceph-{kind}@*.service")
        run_program("systemctl", "restart", *units)
    wait_until(lambda: check_daemons(kind))
    checks = {"mon": check_quorum, "mgr": check_managers_available, "osd": check_osds_recovered}
    wait_until(checks[kind])


def check_monitors_may_stop(names: list[str]) -> None:
    run_ceph("mon", "ok-to-stop", *names)


def change_noout(verb: str) -> None:
    if osds := list_osds():
        wait_until(lambda: run_ceph("osd", verb, "noout", *osds), _REQUEST_TIMEOUT_S)


def check_upgrade_can_finish() -> None:
    """Each of these would stop the upgrade only after its first irreversible step."""
    if (count := len(query_cluster("mon", "dump")["mons"])) < _MIN_MONITOR_COUNT:
        raise StepError(f"a quorum of {count} monitors cannot spare one; add monitors")
    for pool in query_cluster("osd", "dump")["pools"]:
        if pool["size"] <= pool["min_size"]:
            raise StepError(
                f"pool {pool['pool_name']!r} has size={pool['size']} and"
                f" min_size={pool['min_size']}, so none of its OSDs may stop"
            )
    count = query_cluster("osd", "count-metadata", "osd_objectstore").get("filestore")
    if count and read_major_version() >= 18:
        raise StepError(f"{count} OSDs use FileStore, which Reef lacks; move them to BlueStore")


def check_cluster() -> None:
    check_upgrade_can_finish()
    check_quorum()
    osd_map = query_cluster("osd", "dump")
    if down := [osd["osd"] for osd in osd_map["osds"] if osd["in"] and not osd["up"]]:
        raise StepError(f"the OSDs {down} are down and in")
    release = query_cluster("mon", "dump")["min_mon_release_name"]
    if osd_map["require_osd_release"] != release:
        raise StepError(
            f"the previous upgrade is unfinished: the monitors run {release}, but"
            f" require_osd_release is {osd_map['require_osd_release']}"
        )
    for item in query_cluster("status")["pgmap"]["pgs_by_state"]:
        if not {"active", "clean"} <= set(item["state_name"].split("+")):
            raise StepError(f"{item['count']} placement groups are {item['state_name']}")


def require_osd_release() -> None:
    """The monitors' own check goes by a feature bit, which Pacific's OSDs share with Reef's."""
    versions = query_cluster("versions")
    for kind in ("mon", "mgr", "osd"):
        for version, count in versions[kind].items():
            if parse_major_version(version) != read_major_version():
                raise StepError(f"{count} of the {kind} daemons run {version}")
    run_ceph("osd", "require-osd-release", query_cluster("mon", "dump")["min_mon_release_name"])


ACTIONS: dict[str, Callable[[], None]] = {
    "probe-mon": lambda: wait_until(lambda: check_daemons("mon"), PROBE_TIMEOUT_S),
    "probe-mgr": lambda: wait_until(lambda: check_daemons("mgr"), PROBE_TIMEOUT_S),
    "probe-osd": lambda: wait_until(lambda: check_daemons("osd"), PROBE_TIMEOUT_S),
    "switch-mon": lambda: switch_daemons("mon"),
    "switch-mgr": lambda: switch_daemons("mgr"),
    "switch-osd": lambda: switch_daemons("osd"),
    "set-noout": lambda: change_noout("set-group"),
    "unset-noout": lambda: change_noout("unset-group"),
    "wait-ok-to-stop": lambda: wait_until(claim_osds),
    "wait-recovered": lambda: wait_until(check_osds_recovered),
    "check-cluster": lambda: wait_until(check_cluster, _REQUEST_TIMEOUT_S),
    "require-osd-release": lambda: wait_until(require_osd_release, _REQUEST_TIMEOUT_S),
}


def main(names: list[str]) -> None:
    if not names or set(names) - ACTIONS.keys():
        sys.exit(f"expected actions in {list(ACTIONS)}, got {names}")
    for name in names:
        try:
            ACTIONS[name]()
        except StepError as error:
            sys.exit(f"{name}: {error}")


if __name__ == "__main__":
    main(sys.argv[1:])
