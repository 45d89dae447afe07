"""Reads what runs on the nodes from the kernel, and not from hitless or from the services."""

import re

from tests.openstack.nodes import INSTALL_DIRECTORY, MANAGED_NODES, NEW_RELEASE, OLD_RELEASE
from tests.openstack.units import build_units

# A Python service maps extension modules of its environment, and a native program its own libc.
_RELEASE_FUNCTION = f"""
get_release() {{
    libc=$(stat -c %i /opt/debian-13/usr/lib/x86_64-linux-gnu/libc.so.6)
    test -e /proc/$1/maps || {{ echo stopped; return; }}
    grep -qE "{INSTALL_DIRECTORY}/{NEW_RELEASE}/| $libc .*/libc.so" /proc/$1/maps &&
        echo {NEW_RELEASE} || echo {OLD_RELEASE}
}}
"""


def read_unit_releases(cloud):
    """Return the release of each unit's newest process, by node and unit."""
    releases = {}
    for node in map(cloud.nodes.get, MANAGED_NODES):
        output = node.run_script(f"""{_RELEASE_FUNCTION}
            for unit in {" ".join(build_units(node))}; do
                pid=$(systemctl show --value -p MainPID $unit)
                # The master of uWSGI does not load the application.
                echo $unit $(get_release $(pgrep -n -P $pid uwsgi || echo $pid))
            done
        """)
        for unit, release in map(str.split, output.splitlines()):
            releases[node.name, unit] = release
    return releases


def read_qemu_releases(cloud):
    script = f"{_RELEASE_FUNCTION}\nfor pid in $(pgrep qemu-system); do get_release $pid; done"
    return [release for node in cloud.computes for release in node.run_script(script).split()]


def read_invocation_id(node, unit):
    return node.run_script(f"systemctl show --value -p InvocationID {unit}")


def list_pinned_nodes(cloud):
    """Return the nodes whose nova-api or nova-compute has a fixed compute RPC version."""
    script = """for pid in $(systemctl show --value -p MainPID nova-api nova-compute); do
        grep -qsz '^OS_UPGRADE_LEVELS__COMPUTE=[0-9]' /proc/$pid/environ && exit
    done"""
    nodes = (node for node in (*cloud.controls, *cloud.computes) if node.is_powered)
    return [node.name for node in nodes if node.try_script(script).returncode == 0]


def count_reloads(node):
    return (node.log_directory / "nova-compute.log").read_text().count("Reloading compute RPC API")


def read_selected_rpc_version(node):
    """Only the log shows it. nova-compute selects it at its first call to another compute."""
    log = (node.log_directory / "nova-compute.log").read_text()
    return re.findall(r"Automatically selected compute RPC version ([0-9.]+) from", log)[-1]
