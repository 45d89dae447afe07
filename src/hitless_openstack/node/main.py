"""Usage: FUNCTION ARGUMENTS, where ARGUMENTS is a JSON object."""

import json
import sys
from collections.abc import Callable

from hitless_openstack.node import (
    compute_reload,
    containers,
    ovn,
    platform,
    preflight,
    proxy,
    tasks,
)
from hitless_openstack.node.programs import CommandError

PROBLEM_PREFIX = "problem: "
_FUNCTIONS: list[Callable[..., None]] = [
    compute_reload.reload_compute,
    containers.replace_container,
    ovn.stop_controller,
    ovn.wait_for_controller,
    platform.verify_platform,
    preflight.check_node,
    proxy.drain_replica,
    proxy.enable_replica,
    tasks.drain_image_api,
    tasks.hold_backups,
    tasks.release_backups,
    tasks.wait_for_volume_tasks,
]


def main() -> None:
    name, arguments = sys.argv[1:]
    try:
        {function.__name__: function for function in _FUNCTIONS}[name](**json.loads(arguments))
    except (CommandError, OSError) as error:
        sys.exit("".join(f"\n{PROBLEM_PREFIX}{line}" for line in str(error).splitlines()))
