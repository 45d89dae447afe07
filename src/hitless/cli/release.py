"""`hitless release`."""

from pathlib import Path

import click

from hitless.cli.formatting import format_table
from hitless.cli.options import json_option, report_errors
from hitless.cli.session import pass_client, print_json, print_lines
from hitless.linux.files import write_file
from hitless.protocol.configuration import load_toml
from hitless.protocol.manifest import Reboot
from hitless.releases.build import build_release
from hitless.server.client import OperatorClient

_INPUT_FILE = click.Path(exists=True, dir_okay=False, path_type=Path)


@click.group()
def release() -> None:
    """Build and list signed bundles."""


@release.command("build")
@click.argument("number", type=int)
@click.option("--key", type=_INPUT_FILE, required=True, help="The Ed25519 private key, as PEM.")
@click.option("--reboot", type=_INPUT_FILE, help="A TOML file with the manifest's reboot keys.")
@click.option("--output", type=click.Path(dir_okay=False, path_type=Path), help="[NUMBER.bundle]")
def build_bundle(number: int, key: Path, reboot: Path | None, output: Path | None) -> None:
    """Pack and sign a release of the built-in cloud."""
    output = output or Path(f"{number}.bundle")
    with report_errors(ValueError):
        content = build_release(number, key.read_bytes(), load_toml(reboot, Reboot) if reboot else None)
        write_file(output.absolute(), content)
    click.echo(output)


@release.command("list")
@json_option
@pass_client
async def list_releases(client: OperatorClient, as_json: bool) -> None:
    """Show the bundles that the server has."""
    releases = await client.list_releases()
    if as_json:
        print_json(releases)
        return
    rows = [
        (item.release, ",".join(item.upgrades_from), ",".join(item.reboot_nodes), item.digest[:12])
        for item in releases
    ]
    print_lines(format_table(("RELEASE", "UPGRADES FROM", "REBOOTS", "DIGEST"), rows))
