"""Usage: python -m tests.libvirt.lab DIRECTORY. Starts the lab, and keeps it until a signal."""

import contextlib
import signal
import sys
import traceback
from pathlib import Path

from tests.libvirt.cluster import Cluster
from tests.libvirt.fleets import TARGETS, Fleet, build_wheels
from tests.openstack.lab import log_phase
from tests.openstack.waiting import map_concurrently


def install_lab(cluster):
    log_phase(f"installing Ceph, libvirt and the guests; the logs are in {cluster.directory}/logs")
    cluster.install()
    log_phase("installing hitless")
    build_wheels(cluster)
    print(*map_concurrently(lambda name: Fleet(cluster, name).install(), TARGETS))
    log_phase("the lab is ready")


def main(directory):
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    directory.mkdir(parents=True, exist_ok=True)
    cluster = Cluster(directory)
    with contextlib.suppress(KeyboardInterrupt), cluster.boot_machines():
        try:
            install_lab(cluster)
        except Exception:  # The machines stay up, so that they can be inspected.
            traceback.print_exc()
        signal.pause()


if __name__ == "__main__":
    main(Path(sys.argv[1]).resolve())
