"""`hitless release`."""

from pathlib import Path
from typing import Any

import click

from hitless.cli.formatting import format_table
from hitless.cli.options import json_option, report_errors
from hitless.cli.session import pass_client, print_json, print_lines
from hitless.linux.files import write_file
from hitless.protocol.bundle import pack_bundle
from hitless.protocol.configuration import load_toml
from hitless.protocol.manifest import Reboot
from hitless.releases.build import build_release, get_initial_schema, list_release_numbers
from hitless.server.client import OperatorClient

_INPUT_FILE = click.Path(exists=True, dir_okay=False, path_type=Path)
_OUTPUT_FILE = click.Path(dir_okay=False, path_type=Path)
_key_option = click.option(
    "--key", type=_INPUT_FILE, required=True, help="The Ed25519 private key, as PEM."
)
_name_option = click.option("--name", help="The release's name, such as 2.0.1. Default: NUMBER.")


@click.group()
def release() -> None:
    """Build and list signed bundles."""


@release.command("build")
@click.argument("number", type=int)
@_key_option
@_name_option
@click.option(
    "--upgrades-from",
    multiple=True,
    metavar="RELEASE",
    help="A release that it can replace; repeatable. Default: NUMBER and its predecessor.",
)
@click.option("--reboot", type=_INPUT_FILE, help="A TOML file with the manifest's reboot keys.")
@click.option("--output", type=_OUTPUT_FILE, help="Default: NAME.bundle.")
def build_bundle(
    number: int, key: Path, reboot: Path | None, output: Path | None, **options: Any
) -> None:
    """Pack and sign a release of the built-in cloud, with the format version NUMBER."""
    output = output or Path(f"{options['name'] or number}.bundle")
    with report_errors(ValueError):
        reboot_keys = load_toml(reboot, Reboot) if reboot else None
        content = build_release(number, key.read_bytes(), reboot=reboot_keys, **options)
        write_file(output.absolute(), content, mode=0o644)
    click.echo(output)


@release.command("pack")
@click.argument("directory", type=click.Path(exists=True, file_okay=False, path_type=Path))
@_key_option
@click.option("--output", type=_OUTPUT_FILE, required=True)
def pack_directory(directory: Path, key: Path, output: Path) -> None:
    """Pack and sign a directory that has a manifest.toml."""
    with report_errors(ValueError, TypeError):
        # Neither the signing key nor an earlier bundle may end up in the bundle.
        excluded = {key.resolve(), output.resolve()}
        files = {
            path.relative_to(directory).as_posix(): path.read_bytes()
            for path in directory.rglob("*")
            if path.is_file() and path.resolve() not in excluded
        }
        write_file(output.absolute(), pack_bundle(files, key.read_bytes()), mode=0o644)
    click.echo(output)


@release.command("schema")
@click.argument("number", type=click.Choice([str(item) for item in list_release_numbers()]))
@_name_option
def show_schema(number: str, name: str | None) -> None:
    """Print the SQL that creates a new cloud's database."""
    with report_errors(ValueError):
        click.echo(get_initial_schema(int(number), name))


@release.command("list")
@json_option
@pass_client
async def list_releases(client: OperatorClient, as_json: bool) -> None:
    """Show the bundles that the leader has, and its unusable files."""
    releases = await client.list_releases()
    if as_json:
        print_json(releases)
        return
    rows = [
        (
            item.release or "?",
            ",".join(item.upgrades_from),
            ",".join(item.reboot_nodes),
            item.digest[:12],
            item.file or "(journal)",
        )
        for item in releases
    ]
    print_lines(format_table(("RELEASE", "UPGRADES FROM", "REBOOTS", "DIGEST", "FILE"), rows))
    print_lines(f"Unusable: {item.error}" for item in releases if item.error)
