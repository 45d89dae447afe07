"""Replaces this machine's daemons by another installation's, or restores them.

    node agent        locks the lock file, writes the record, starts this module with the lock
    this module       starts a trial; kills each daemon, and waits until its successor answers
    new node agent    confirms the step when the leader observes it
    this module       selects the new version, or after any failure the previous one

This module runs from the version that is being replaced, and outlives the node agent, so a restore
needs no new code. Both versions read the record and the confirmation.
"""

import contextlib
import fcntl
import subprocess
import sys
import time
from collections.abc import Callable
from typing import BinaryIO

import msgspec

from hitless.linux.files import write_file
from hitless.node.self_upgrade.daemons import NODE_AGENT, is_answering, kill_daemon, list_daemons
from hitless.node.self_upgrade.installations import (
    InstallationError,
    Installations,
    get_installations,
)
from hitless.protocol.installation import COMPONENT
from hitless.protocol.node_api import StepOutcome

START_TIMEOUT_S = 30.0
CONFIRMATION_TIMEOUT_S = 60.0  # Covers the election of a new leader, and a database failover.
# Of a step whose three daemons start late, and whose confirmation is missing; with one restore.
MAX_DURATION_S = 4 * START_TIMEOUT_S + CONFIRMATION_TIMEOUT_S
_MAX_START_COUNT = 3
_POLL_INTERVAL_S = 0.05


class _Record(msgspec.Struct, frozen=True):
    step_id: str
    version: str
    outcome: StepOutcome


class Replacement:
    def __init__(self, installations: Installations) -> None:
        self._installations = installations
        self._root = installations.root
        self._lock_path = self._root / ".replacement.lock"
        self._record_path = self._root / ".replacement.json"
        self._confirmation_path = self._root / ".replacement.confirmed"

    def acquire_lock(self) -> BinaryIO:
        """The lock lasts until every copy of the returned file is closed."""
        file = self._lock_path.open("ab")
        try:
            fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            file.close()
            raise InstallationError(f"another replacement holds {self._lock_path}") from None
        return file

    def start_step(self, step_id: str, version: str) -> subprocess.Popen[bytes]:
        with self.acquire_lock() as lock:
            self._confirmation_path.unlink(missing_ok=True)
            self._write_record(_Record(step_id, version, StepOutcome("running")))
            return subprocess.Popen(
                [sys.executable, "-P", "-m", __name__],
                stdin=subprocess.DEVNULL,
                pass_fds=[lock.fileno()],
                cwd="/",
                start_new_session=True,
            )

    def observe_step(self, step_id: str) -> StepOutcome | None:
        """Return None unless it is the latest replacement. Call only on behalf of the leader."""
        is_running = self._is_locked()  # First, because the outcome is written before the unlock.
        if not self._record_path.exists() or (record := self._read_record()).step_id != step_id:
            return None
        if not is_running:
            is_finished = record.outcome.state != "running"
            return record.outcome if is_finished else StepOutcome("interrupted")
        if record.version == self._installations.running_version:
            write_file(self._confirmation_path, step_id.encode(), sync=False)
        return StepOutcome("running")

    def run_step(self) -> None:
        record = self._read_record()
        try:
            self.replace_daemons(record.version, self._wait_for_confirmation)
            outcome = StepOutcome("succeeded")
        except (InstallationError, OSError) as error:
            outcome = StepOutcome("failed", COMPONENT, str(error))
        self._write_record(msgspec.structs.replace(record, outcome=outcome))

    def replace_daemons(self, version: str, confirm: Callable[[], None] = lambda: None) -> None:
        """Call with the lock. Raises InstallationError or OSError, after a restore."""
        installations = self._installations
        previous_version = installations.get_selected_version()
        # The node agent is last: while it runs the previous version, no leader can confirm.
        daemons = list_daemons(self._root)
        names = sorted({item.name for item in daemons}, key=lambda name: (name == NODE_AGENT, name))
        try:
            installations.start_trial(version, self._lock_path)
            for name in names:
                self._restart_daemon(name, version)
            confirm()
            for name in names:  # One of them may have failed since.
                self._restart_daemon(name, version)
            installations.select_version(version)
        except BaseException:
            installations.select_version(previous_version)
            for name in names if previous_version != version else ():
                with contextlib.suppress(InstallationError):  # The first failure is the cause.
                    self._restart_daemon(name, previous_version)
            raise

    def _restart_daemon(self, name: str, version: str) -> None:
        """Return once the daemon `name` answers from `version`."""
        deadline, started_pids = time.monotonic() + START_TIMEOUT_S, set[int]()
        while time.monotonic() < deadline:
            for daemon in list_daemons(self._root):
                if daemon.name != name:
                    continue
                if daemon.version != version:
                    kill_daemon(self._root, daemon)
                elif is_answering(daemon):
                    return
                else:
                    started_pids.add(daemon.pid)
            if len(started_pids) > _MAX_START_COUNT:
                raise InstallationError(
                    f"`hitless {name}` of version {version} exited {_MAX_START_COUNT} times"
                    " before it answered; its log has the cause"
                )
            time.sleep(_POLL_INTERVAL_S)
        raise InstallationError(
            f"`hitless {name}` of version {version} did not answer within {START_TIMEOUT_S:g} s"
        )

    def _wait_for_confirmation(self) -> None:
        deadline = time.monotonic() + CONFIRMATION_TIMEOUT_S
        while not self._confirmation_path.exists():
            if time.monotonic() > deadline:
                raise InstallationError(
                    f"no leader reached the new node agent within {CONFIRMATION_TIMEOUT_S:g} s"
                )
            time.sleep(_POLL_INTERVAL_S)

    def _is_locked(self) -> bool:
        try:
            with self._lock_path.open("rb") as file:
                fcntl.flock(file, fcntl.LOCK_SH | fcntl.LOCK_NB)
        except (FileNotFoundError, BlockingIOError) as error:
            return isinstance(error, BlockingIOError)
        return False

    def _read_record(self) -> _Record:
        return msgspec.json.decode(self._record_path.read_bytes(), type=_Record)

    def _write_record(self, record: _Record) -> None:
        write_file(self._record_path, msgspec.json.encode(record))


if __name__ == "__main__":
    Replacement(get_installations()).run_step()
