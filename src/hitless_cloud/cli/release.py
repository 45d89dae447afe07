"""`hitless release build` and `hitless release schema`."""

from pathlib import Path
from typing import Any

import click

from hitless.cli.options import report_errors
from hitless.cli.release import INPUT_FILE, OUTPUT_FILE, key_option
from hitless.linux.files import write_file
from hitless.protocol.configuration import load_toml
from hitless.protocol.manifest import Reboot
from hitless_cloud.releases.build import build_release, get_initial_schema, list_release_numbers

_name_option = click.option("--name", help="The release's name, such as 2.0.1. Default: NUMBER.")


@click.command("build")
@click.argument("number", type=int)
@key_option
@_name_option
@click.option(
    "--upgrades-from",
    multiple=True,
    metavar="RELEASE",
    help="A release that it can replace; repeatable. Default: NUMBER and its predecessor.",
)
@click.option("--reboot", type=INPUT_FILE, help="A TOML file with the manifest's reboot keys.")
@click.option("--output", type=OUTPUT_FILE, help="Default: NAME.bundle.")
def build_bundle(
    number: int, key: Path, reboot: Path | None, output: Path | None, **options: Any
) -> None:
    """Pack and sign a release of the built-in cloud, with the format version NUMBER."""
    for source in map(str, set(list_release_numbers()) - {number - 1, number}):
        if source in options["upgrades_from"]:
            message = f"format version {number} cannot follow {source}; upgrade one at a time"
            raise click.BadParameter(message, param_hint="--upgrades-from")
    output = output or Path(f"{options['name'] or number}.bundle")
    with report_errors(ValueError):
        reboot_keys = load_toml(reboot, Reboot) if reboot else None
        content = build_release(number, key.read_bytes(), reboot=reboot_keys, **options)
        write_file(output.absolute(), content, mode=0o644)
    click.echo(output)


@click.command("schema")
@click.argument("number", type=click.Choice([str(item) for item in list_release_numbers()]))
@_name_option
def show_schema(number: str, name: str | None) -> None:
    """Print the SQL that creates a new cloud's database."""
    with report_errors(ValueError):
        click.echo(get_initial_schema(int(number), name))
