"""Usage: python -m tests.openstack.lab DIRECTORY. Starts the lab, and keeps it until a signal."""

import contextlib
import signal
import sys
import time
import traceback
from pathlib import Path

from tests.openstack.cloud import Cloud
from tests.openstack.deployment import Deployment
from tests.openstack.guests import create_guests


def log_phase(text):
    print(time.strftime("%T"), text, flush=True)


def install_lab(cloud):
    log_phase(f"installing OpenStack; the logs are in {cloud.directory}/logs")
    cloud.install_openstack()
    log_phase("creating the guests")
    create_guests(cloud)
    log_phase("installing hitless")
    Deployment(cloud, reboots_hosts=True).install()
    log_phase("the lab is ready")


def main(directory):
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    directory.mkdir(parents=True, exist_ok=True)
    cloud = Cloud(directory)
    with contextlib.suppress(KeyboardInterrupt), cloud.boot_nodes():
        try:
            install_lab(cloud)
        except Exception:  # The nodes stay up, so that they can be inspected.
            traceback.print_exc()
        signal.pause()


if __name__ == "__main__":
    main(Path(sys.argv[1]).resolve())
