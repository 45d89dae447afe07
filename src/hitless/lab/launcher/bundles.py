"""The lab's signed bundles, and the stand-in for a kernel that their reboot commands manage."""

from pathlib import Path

import msgspec

from hitless.lab.description import LabDescription
from hitless.lab.launcher.node_init import NODE_MOUNT
from hitless.lab.launcher.released import build_released_bundles
from hitless.protocol.bundle import MANIFEST_PATH, pack_bundle
from hitless.protocol.manifest import Reboot
from hitless.releases.build import collect_bundle_files, list_release_numbers

KERNEL_TOOL_VARIABLE = "kernel_tool"
KERNEL_TOOL_PATH = f"{NODE_MOUNT}/config/kernel-tool"
KERNEL_TOOL = f"""#!/bin/sh
# A node's kernel is a version number: installed on its disk, and loaded when it boots.
set -e
installed={NODE_MOUNT}/disk/kernel
case $1 in
install) echo "$2" >$installed.new; sync $installed.new; mv $installed.new $installed ;;
load) if [ -e $installed ]; then cat $installed; else echo "$2"; fi >/run/kernel ;;
verify) echo "kernel $(cat /run/kernel), expected $2"; [ "$(cat /run/kernel)" = "$2" ] ;;
reboot) kill -INT 1 ;;
*) exit 2 ;;
esac
"""
_DEFECTS = {
    "fails_to_start": ("compute_agent", "import os\nos._exit(1)\n"),
    "drops_packets": (
        "hypervisor",
        "from hitless.cloud.hypervisor.relay import PacketPath, TunPath\n"
        "TunPath.release = PacketPath.release\n"
        "PacketPath.inject = lambda self, packet: None\n",
    ),
}
_BOOT_ALLOWANCE_S = 2  # Between the end of reboot_duration_s and the services being ready.
_REBOOT_TIMEOUT_MARGIN_S = 60


def get_bundle_path(description: LabDescription, release: int) -> Path:
    return Path(description.bundle_directory, f"{release}.bundle")


def build_bundles(description: LabDescription, private_key_pem: bytes) -> None:
    Path(description.bundle_directory).mkdir()
    upgrade = description.scenario.upgrade
    reboots = {number: _plan_reboot(description, number) for number in list_release_numbers()}
    bundles = {}
    if upgrade.released_commit:
        bundles = build_released_bundles(upgrade.released_commit, reboots, private_key_pem)
    for release, reboot in reboots.items():
        if release not in bundles:
            files = collect_bundle_files(release, reboot)
            if upgrade.defect and release == upgrade.releases[1]:
                _add_defect(files, *_DEFECTS[upgrade.defect])
            bundles[release] = pack_bundle(files, private_key_pem)
        get_bundle_path(description, release).write_bytes(bundles[release])


def _add_defect(files: dict[str, bytes], component_name: str, source: str) -> None:
    """Make that component's interpreter run `source` at its start."""
    files["defect/sitecustomize.py"] = source.encode()
    manifest = msgspec.toml.decode(files[MANIFEST_PATH])
    for component in manifest["components"]:
        if component["name"] == component_name:
            component["environment"]["PYTHONPATH"] += ":{bundle}/defect"
    files[MANIFEST_PATH] = msgspec.toml.encode(manifest)


def _plan_reboot(description: LabDescription, release: int) -> Reboot | None:
    fleet = description.scenario.fleet
    nodes = [
        node
        for node in description.nodes
        if node.role in fleet.reboot_required_roles or (node.host and node.host.reboot_required)
    ]
    if not nodes or release <= description.scenario.upgrade.releases[0]:
        return None
    durations_s = [(node.host or fleet).reboot_duration_s for node in nodes]
    tool = f"{{{KERNEL_TOOL_VARIABLE}}}"
    return Reboot(
        nodes=tuple(node.name for node in nodes),
        install=(tool, "install", str(release)),
        reboot=(tool, "reboot"),
        verify=(tool, "verify", str(release)),
        undo=(tool, "install", str(release - 1)),
        verify_undo=(tool, "verify", str(release - 1)),
        expected_duration_s=min(86400, sum(durations_s) / len(nodes) + _BOOT_ALLOWANCE_S),
        timeout_s=min(86400, 2 * max(durations_s) + _REBOOT_TIMEOUT_MARGIN_S),
    )
