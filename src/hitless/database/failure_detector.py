"""Ends the lease of a primary whose node is lost, before Patroni's minimum of 20 s has passed.

    python -m hitless.database.failure_detector PATRONI_CONFIG

It runs on each control node. A revocation has the effect of an expiry, and `fence` makes the
promotion safe whenever either happens. A primary that is only slow keeps its whole lease, because
its kernel still accepts connections (journal/failover.md).
"""

import logging
import socket
import sys
import time
from typing import NoReturn

from hitless.database.cluster import ClusterStore, load_patroni_config

# Patroni's loop_wait + 2 * retry_timeout, in which a primary without etcd demotes itself.
MIN_LEASE_AGE_S = 7
_CONNECT_TIMEOUT_S = 2
_POLL_INTERVAL_S = 0.25
_log = logging.getLogger(__name__)


def _accepts_connections(address: str) -> bool:
    host, _, port = address.rpartition(":")
    try:
        socket.create_connection((host, int(port)), _CONNECT_TIMEOUT_S).close()
    except OSError:
        return False
    return True


def revoke_lost_leader(store: ClusterStore, own_name: str) -> bool:
    """Return whether the leader's lease was revoked. Raises ConnectionError."""
    state = store.read_state()
    if state.leader == own_name or not (address := state.addresses.get(state.leader)):
        return False
    # The connection attempt overlaps the end of the wait.
    if store.get_lease_age_s(state.leader_lease) < MIN_LEASE_AGE_S - _CONNECT_TIMEOUT_S:
        return False
    if _accepts_connections(address):
        return False
    if (age_s := store.get_lease_age_s(state.leader_lease)) < MIN_LEASE_AGE_S:
        return False
    store.revoke_lease(state.leader_lease)
    message = "revoked the lease of %s: not renewed for %d s, and %s accepts no connection"
    _log.warning(message, state.leader, age_s, address)
    return True


def main() -> NoReturn:
    if len(sys.argv) != 2:
        sys.exit("usage: python -m hitless.database.failure_detector PATRONI_CONFIG")
    logging.basicConfig(format="%(asctime)s %(levelname)s: %(message)s")
    config = load_patroni_config(sys.argv[1])
    store = ClusterStore(config)
    while True:
        try:
            revoke_lost_leader(store, config.name)
        except ConnectionError as error:
            _log.warning("%s", error)
            time.sleep(1)
        time.sleep(_POLL_INTERVAL_S)


if __name__ == "__main__":
    main()
