"""Makes a running nova-compute choose its RPC version again, without a restart.

With `[upgrade_levels] compute = auto`, SIGHUP drops the version that the process has cached. It
stops no RPC server and no task (journal/design/openstack-window.md).
"""

import os
import posixpath
import re
import signal
import time
from collections.abc import Sequence
from pathlib import Path

from hitless_openstack.node.programs import CommandError, run_program

PIN_VARIABLE = "OS_UPGRADE_LEVELS__COMPUTE"
AUTOMATIC_PIN = "auto"
# With native threads, oslo.service ends nova-compute on SIGHUP.
_THREADING_VARIABLE = "OS_NOVA_DISABLE_EVENTLET_PATCHING"
_SIGNAL_DELIVERY_S = 1.0


def reload_compute(unit: str, readiness_command: Sequence[str]) -> None:
    """Raise CommandError unless the same process answers an RPC after the signal."""
    pid = _get_main_pid(unit)
    if problem := find_reload_problem(Path(f"/proc/{pid}")):
        raise CommandError(f"the main process {pid} of {unit} {problem}")
    os.kill(pid, signal.SIGHUP)
    time.sleep(_SIGNAL_DELIVERY_S)
    _require_main_pid(unit, pid)
    run_program(*readiness_command)
    _require_main_pid(unit, pid)


def find_reload_problem(process_directory: Path) -> str:
    """Return why SIGHUP would end the process or leave its pin, or ""."""
    arguments, variables = (
        (process_directory / name).read_text(errors="replace").split("\0")
        for name in ("cmdline", "environ")
    )
    environment = dict(item.partition("=")[::2] for item in variables)
    if "nova-compute" not in map(posixpath.basename, arguments[:2]):
        return "is not nova-compute itself"
    if environment.get(PIN_VARIABLE) != AUTOMATIC_PIN:
        return f"lacks {PIN_VARIABLE}={AUTOMATIC_PIN}"
    if environment.get(_THREADING_VARIABLE, "").lower() in ("1", "true", "yes"):
        return f"has {_THREADING_VARIABLE}"
    [mask] = re.findall(r"^SigCgt:\s*(\w+)", (process_directory / "status").read_text(), re.M)
    return "" if int(mask, 16) >> (signal.SIGHUP - 1) & 1 else "has no handler for SIGHUP"


def _get_main_pid(unit: str) -> int:
    if pid := int(run_program("systemctl", "show", "--property=MainPID", "--value", "--", unit)):
        return pid
    raise CommandError(f"{unit} has no main process")


def _require_main_pid(unit: str, pid: int) -> None:
    if _get_main_pid(unit) != pid:
        raise CommandError(f"{unit} has restarted after SIGHUP")
