"""Ends the lease of a primary that is lost or hung, before Patroni's minimum of 20 s has passed.

    python -m hitless.database.failure_detector PATRONI_CONFIG

It runs on each control node. A revocation has the effect of an expiry, and `fence` makes the
promotion safe whenever either happens. A primary that is only slow keeps its whole lease: its
kernel still accepts connections, and its postmaster is runnable (journal/failover.md).
"""

import logging
import socket
import sys
import time
from pathlib import Path
from typing import NamedTuple, NoReturn

from hitless.database.cluster import ClusterStore, load_patroni_config

# Patroni's loop_wait + 2 * retry_timeout, in which a primary without etcd demotes itself.
MIN_LEASE_AGE_S = 7
_CONNECT_TIMEOUT_S = 2
HANG_TIMEOUT_S = 4
_POLL_INTERVAL_S = 0.25
_log = logging.getLogger(__name__)


class SchedulingSample(NamedTuple):
    pid: int
    is_runnable: bool
    context_switch_count: int


def _accepts_connections(address: str) -> bool:
    host, _, port = address.rpartition(":")
    try:
        socket.create_connection((host, int(port)), _CONNECT_TIMEOUT_S).close()
    except OSError:
        return False
    return True


def _sample_postmaster(data_directory: str) -> SchedulingSample | None:
    """Return None while PostgreSQL starts or exits, or if its process is not visible."""
    try:
        pid = int(Path(data_directory, "postmaster.pid").read_text().partition("\n")[0])
        lines = Path(f"/proc/{pid}/status").read_text().splitlines()
    except (OSError, ValueError):
        return None
    fields = dict(line.partition(":\t")[::2] for line in lines)
    count = int(fields["voluntary_ctxt_switches"]) + int(fields["nonvoluntary_ctxt_switches"])
    return SchedulingSample(pid, fields["State"].startswith("R"), count)


def is_postmaster_hung(data_directory: str, address: str) -> bool:
    """Return whether a connection to the local server fails to wake it within HANG_TIMEOUT_S.

    A timeout of a reply cannot distinguish a hang from CPU starvation, but the scheduler's state
    can: a starved postmaster is runnable from the moment of the connection until it has run.
    """
    before = _sample_postmaster(data_directory)
    if before is None or before.is_runnable or not _accepts_connections(address):
        return False
    time.sleep(HANG_TIMEOUT_S)
    return _sample_postmaster(data_directory) == before


def revoke_lost_leader(store: ClusterStore, own_name: str, data_directory: str) -> bool:
    """Return whether the leader's lease was revoked. Raises ConnectionError."""
    state = store.read_state()
    if not (address := state.addresses.get(state.leader)):
        return False
    is_local = state.leader == own_name
    # The check overlaps the end of the wait.
    check_duration_s = HANG_TIMEOUT_S if is_local else _CONNECT_TIMEOUT_S
    if store.get_lease_age_s(state.leader_lease) < MIN_LEASE_AGE_S - check_duration_s:
        return False
    if is_local:
        has_failed = len(state.addresses) > 1 and is_postmaster_hung(data_directory, address)
        reason = f"its postmaster has been blocked for {HANG_TIMEOUT_S} s"
    else:
        has_failed, reason = not _accepts_connections(address), f"{address} accepts no connection"
    if not has_failed:
        return False
    if (age_s := store.get_lease_age_s(state.leader_lease)) < MIN_LEASE_AGE_S:
        return False
    store.revoke_lease(state.leader_lease)
    message = "revoked the lease of %s: not renewed for %d s, and %s"
    _log.warning(message, state.leader, age_s, reason)
    return True


def main() -> NoReturn:
    if len(sys.argv) != 2:
        sys.exit("usage: python -m hitless.database.failure_detector PATRONI_CONFIG")
    logging.basicConfig(format="%(asctime)s %(levelname)s: %(message)s")
    config = load_patroni_config(sys.argv[1])
    store = ClusterStore(config)
    while True:
        try:
            revoke_lost_leader(store, config.name, config.postgresql.data_dir)
        except ConnectionError as error:
            _log.warning("%s", error)
            time.sleep(1)
        time.sleep(_POLL_INTERVAL_S)


if __name__ == "__main__":
    main()
