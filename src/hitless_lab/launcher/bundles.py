"""The lab's signed bundles, and the stand-in for a kernel that their reboot commands manage."""

from pathlib import Path

from hitless.protocol.bundle import pack_bundle
from hitless.protocol.manifest import Reboot
from hitless_cloud.releases.build import collect_bundle_files
from hitless_lab.defects.injection import inject_defect
from hitless_lab.defects.model import resolve_defect
from hitless_lab.description import LabDescription
from hitless_lab.launcher.node_init import NODE_MOUNT
from hitless_lab.launcher.released import build_released_bundles
from hitless_lab.own_bundles import collect_own_files
from hitless_lab.scenario_values import RELEASE_NUMBERS, Release

KERNEL_TOOL_VARIABLE = "kernel_tool"
KERNEL_TOOL_PATH = f"{NODE_MOUNT}/config/kernel-tool"
KERNEL_TOOL = f"""#!/bin/sh
# A node's kernel is a release's name: installed on its disk, and loaded when it boots.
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
_BOOT_ALLOWANCE_S = 2  # Between the end of reboot_duration_s and the services being ready.


def get_bundle_path(description: LabDescription, release: Release) -> Path:
    return Path(description.bundle_directory, f"{release}.bundle")


def build_bundles(description: LabDescription, private_key_pem: bytes) -> None:
    """Build the scenario's releases, and each numbered one whose name is free."""
    Path(description.bundle_directory).mkdir()
    upgrade = description.scenario.upgrade
    releases = {upgrade.get_release(str(item)) for item in (*upgrade.releases, *RELEASE_NUMBERS)}
    released = {}
    if upgrade.released_commit:
        numbers = [item for item in RELEASE_NUMBERS if upgrade.get_format_version(item) == item]
        reboots = {number: _plan_reboot(description, number) for number in numbers}
        released = build_released_bundles(upgrade.released_commit, reboots, private_key_pem)
    for release in releases:
        is_own = str(release) in upgrade.own_bundles
        content = released.get(release) if isinstance(release, int) and not is_own else None
        content = content or pack_bundle(_collect_files(description, release), private_key_pem)
        get_bundle_path(description, release).write_bytes(content)


def _collect_files(description: LabDescription, release: Release) -> dict[str, bytes]:
    upgrade = description.scenario.upgrade
    if own := upgrade.own_bundles.get(str(release)):
        return collect_own_files(own, _plan_reboot(description, release))
    sources = [str(upgrade.get_source(release))] if release in upgrade.releases[1:] else []
    files = collect_bundle_files(
        upgrade.get_format_version(release),
        _plan_reboot(description, release),
        name=str(release),
        upgrades_from=sources,
    )
    if (defect := resolve_defect(upgrade.defect)) and release == upgrade.releases[1]:
        scenario = description.scenario
        hosts = defect.select_hosts(scenario.fleet.host_count, scenario.seed)
        inject_defect(files, upgrade.get_format_version(release), defect, hosts)
    return files


def _plan_reboot(description: LabDescription, release: Release) -> Reboot | None:
    fleet, upgrade = description.scenario.fleet, description.scenario.upgrade
    nodes = [
        node
        for node in description.nodes
        if node.role in fleet.reboot_required_roles or (node.host and node.host.reboot_required)
    ]
    if not nodes or upgrade.get_rank(release) <= upgrade.get_rank(upgrade.releases[0]):
        return None
    kernel, previous_kernel = map(upgrade.get_kernel, (release, upgrade.get_source(release)))
    if kernel == previous_kernel:
        return None
    durations_s = [(node.host or fleet).reboot_duration_s for node in nodes]
    tool = f"{{{KERNEL_TOOL_VARIABLE}}}"
    return Reboot(
        nodes=tuple(node.name for node in nodes),
        install=(tool, "install", kernel),
        reboot=(tool, "reboot"),
        verify=(tool, "verify", kernel),
        undo=(tool, "install", previous_kernel),
        verify_undo=(tool, "verify", previous_kernel),
        expected_duration_s=min(86400, sum(durations_s) / len(nodes) + _BOOT_ALLOWANCE_S),
        timeout_s=fleet.get_reboot_timeout_s(max(durations_s)),
    )
