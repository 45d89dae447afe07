"""`hitless openstack`."""

import asyncio
import shutil
from pathlib import Path

import click
import msgspec

import hitless_openstack.node
from hitless.cli.options import report_errors
from hitless.protocol.configuration import ConfigurationError, load_toml
from hitless.protocol.manifest import Manifest
from hitless_openstack.config import COMPUTE_ROLE, OpenStackConfig
from hitless_openstack.plugin import require_sdk
from hitless_openstack.release.components import TOOLS_DIRECTORY, ComponentBuilder
from hitless_openstack.release.manifest import ManifestBuilder
from hitless_openstack.release.site import Site


@click.group()
def openstack() -> None:
    """Prepare the upgrade of an OpenStack cloud."""


@openstack.command("generate")
@click.argument("site_file", type=click.Path(exists=True, dir_okay=False, path_type=Path))
@click.option("--from", "source", required=True, help="The release that the cloud runs.")
@click.option("--to", "target", required=True, help="The next release in SITE_FILE.")
@click.option("--output", type=click.Path(file_okay=False, path_type=Path), required=True)
def generate_files(site_file: Path, source: str, target: str, output: Path) -> None:
    """Write the running cloud's inventory, and a directory to pack for each release."""
    with report_errors(ValueError, ConfigurationError, OSError):
        require_sdk()
        from hitless_openstack.client import Client, RequestRefusedError
        from hitless_openstack.release.inventory import discover_inventory

        site = load_toml(site_file, Site)
        if (source, target) not in zip(site.releases, list(site.releases)[1:], strict=False):
            raise ConfigurationError(
                f"--to {target} must follow --from {source} in the releases {list(site.releases)}"
            )
        client = Client(site.clouds_file, site.cloud)
        with report_errors(RequestRefusedError):
            discovery = discover_inventory(site, client, site.releases[target].projects)
            inventory = asyncio.run(discovery)
        builder = ComponentBuilder(site, target)
        host_components = inventory.roles.get(COMPUTE_ROLE, ())
        config = OpenStackConfig(
            "openstack",
            site.clouds_file,
            site.cloud,
            source,
            inventory.nodes,
            max_concurrent_live_migrations=site.max_concurrent_live_migrations,
            canary=site.canary,
            max_unpinning_hosts=site.max_unpinning_hosts,
            proxy_sockets=site.proxy_sockets,
            nova_api_backend=builder.get_backend("nova-api"),
            max_restart_s=sum(map(builder.get_max_restart_s, host_components)),
        )
        manifests = [
            ManifestBuilder(site, inventory.roles, name).build_manifest(config)
            for name in (source, target)
        ]
        for manifest in manifests:
            write_release(manifest, output / manifest.release)
        (output / "driver.toml").write_bytes(_encode_toml({"server": {"driver": config}}))
    for role, components in inventory.roles.items():
        node_count = sum(node.role == role for node in inventory.nodes)
        click.echo(f"{role} ({node_count}): {', '.join(sorted(components))}")
    click.echo(f"Wrote driver.toml, {source} and {target} in {output}.")


def write_release(manifest: Manifest, directory: Path) -> None:
    package_directory = directory / TOOLS_DIRECTORY / "hitless_openstack" / "node"
    package_directory.mkdir(parents=True, exist_ok=True)
    for path in Path(hitless_openstack.node.__file__).parent.glob("*.py"):
        shutil.copy(path, package_directory)
    entry_point = "from hitless_openstack.node.main import main\n\nmain()\n"
    (directory / TOOLS_DIRECTORY / "__main__.py").write_text(entry_point)
    (directory / "manifest.toml").write_bytes(_encode_toml(manifest))


def _encode_toml(document: object) -> bytes:
    def remove_nulls(value: object) -> object:
        if isinstance(value, dict):
            return {key: remove_nulls(item) for key, item in value.items() if item is not None}
        return list(map(remove_nulls, value)) if isinstance(value, list | tuple) else value

    return msgspec.toml.encode(remove_nulls(msgspec.to_builtins(document)))
