"""Forecasts the upgrade of 400 OpenStack computes from the example site file. It needs no cloud.

Only the host limit differs from the defaults. The hosts have 9,000 servers of 16 GiB.
"""

import itertools
import types
from pathlib import Path

import msgspec

from hitless.orchestrator.model.plan import NodePlan
from hitless.orchestrator.model.policy import Policy
from hitless.orchestrator.model.transition import Transition
from hitless.orchestrator.planning.forecast import ForecastInputs, compute_forecast
from hitless.orchestrator.planning.planner import build_plan
from hitless.placement.model import Guest, Host
from hitless.protocol.configuration import load_toml
from hitless_openstack.config import OpenStackConfig, OpenStackNode
from hitless_openstack.driver import OpenStackDriver
from hitless_openstack.pacing import estimate_link_idle_s
from hitless_openstack.release.manifest import ManifestBuilder
from hitless_openstack.release.projects import COMPONENT_TYPES
from hitless_openstack.release.site import Site

OLD_RELEASE, NEW_RELEASE = "2025.2", "2026.1"
DRAIN_LIMIT = 12
HOST_COUNT, SERVER_COUNT = 400, 9000
HOST_MIB, SERVER_MIB = 434_000, 16384
HOST_COMPONENTS = {"nova-compute", "libvirtd", "ovn-controller"}
ROLES = {
    "control": COMPONENT_TYPES.keys() - HOST_COMPONENTS,
    "network": {"ovn-controller"},
    "compute": HOST_COMPONENTS,
}
# The hosts' strategy, the host limit and the reboot command.
CASES = {
    "restarts in place": ("switch", 1, ()),
    "drains": ("reboot", DRAIN_LIMIT, ()),
    "drains and reboots": ("reboot", DRAIN_LIMIT, ("systemctl", "reboot")),
}


def build_hosts(config):
    hosts = {}
    for index in range(HOST_COUNT):
        name, mib_per_s = f"compute-{index}", config.migration_mib_per_s
        guests = tuple(Guest(str(i), SERVER_MIB) for i in range(index, SERVER_COUNT, HOST_COUNT))
        idle_s = estimate_link_idle_s(config, [SERVER_MIB / mib_per_s] * len(guests))
        hosts[name] = Host(
            name,
            "",
            "general",
            HOST_MIB,
            len(guests) * SERVER_MIB,
            migration_mib_per_s=mib_per_s,
            guests=guests,
            migration_overhead_s=idle_s / len(guests),
        )
    return hosts


def forecast_upgrade(case, **policy_options):
    strategy, limit, reboot_command = CASES[case]
    site = load_toml(Path(__file__).parents[2] / "deploy/openstack/site.toml", Site)
    release = site.releases[NEW_RELEASE]
    platform = msgspec.structs.replace(release.platform, reboot=reboot_command)
    site.releases[NEW_RELEASE] = msgspec.structs.replace(release, platform=platform)
    nodes = [
        NodePlan(f"{role}-{index}", role, strategy if role == "compute" else "switch", is_host)
        for role, count in (("control", 3), ("network", 6), ("compute", HOST_COUNT))
        for is_host in [role == "compute"]
        for index in range(count)
    ]
    config = OpenStackConfig(
        "openstack",
        site.clouds_file,
        site.cloud,
        OLD_RELEASE,
        tuple(OpenStackNode(node.name, node.role, "") for node in nodes),
        max_concurrent_live_migrations=site.max_concurrent_live_migrations,
    )
    bundles = (
        types.SimpleNamespace(
            manifest=ManifestBuilder(site, ROLES, name).build_manifest(config), digest=name
        )
        for name in (OLD_RELEASE, NEW_RELEASE)
    )
    policy = Policy(max_hosts_in_maintenance=limit, **policy_options)
    plan = build_plan(Transition("upgrade", *bundles), nodes, policy, OpenStackDriver.guarantees)
    return compute_forecast(ForecastInputs(plan, build_hosts(config), needs_smallest_limit=False))


def main():
    for case, soak_s in itertools.product(CASES, (300, 60, 0)):
        forecast = forecast_upgrade(case, soak_s=soak_s)
        print(
            f"{case} at a limit of {CASES[case][1]}, with soaks of {soak_s} s:"
            f" {forecast.duration_s / 3600:.2f} h ({forecast.soak_s / 3600:.2f} h of soaks)"
            f" and {len(forecast.blockers)} blockers",
            flush=True,
        )


if __name__ == "__main__":
    main()
