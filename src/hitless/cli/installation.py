"""`hitless self`."""

from pathlib import Path

import click

from hitless.cli.options import report_errors
from hitless.cli.release import INPUT_FILE, key_option
from hitless.linux.files import write_file
from hitless.node.self_upgrade.daemons import list_daemons
from hitless.node.self_upgrade.installations import get_installations
from hitless.node.self_upgrade.replacement import Replacement
from hitless.protocol.bundle import pack_bundle
from hitless.protocol.configuration import ConfigurationError
from hitless.protocol.installation import check_predecessor, collect_bundle_files


@click.group("self")
def installation() -> None:
    """Build a release of hitless itself, or replace this machine's daemons."""


@installation.command("pack")
@click.argument("wheels", nargs=-1, required=True, type=INPUT_FILE)
@click.option(
    "--upgrades-from",
    metavar="VERSION",
    multiple=True,
    required=True,
    help="A version of hitless that this one can run beside. Can be repeated.",
)
@key_option
def pack_wheels(wheels: tuple[Path, ...], upgrades_from: tuple[str, ...], key: Path) -> None:
    """Sign the wheel of hitless, and those of changed dependencies, as hitless-VERSION.bundle."""
    with report_errors(ConfigurationError, ValueError, TypeError):
        for version in upgrades_from:
            check_predecessor(version)
        contents = {path.name: path.read_bytes() for path in wheels}
        release, files = collect_bundle_files(contents, upgrades_from)
        output = Path(f"{release}.bundle")
        write_file(output.absolute(), pack_bundle(files, key.read_bytes()), mode=0o644)
    click.echo(output)


@installation.command("replace")
def replace_daemons() -> None:
    """Restart this machine's daemons from the installation that runs this command.

    Services, guests and PostgreSQL keep running. If a daemon does not answer, all return to the
    version that the link `current` named.
    """
    with report_errors(ConfigurationError):
        installations = get_installations()
        check_predecessor(installations.get_selected_version())
        replacement = Replacement(installations)
        with replacement.acquire_lock():
            replacement.replace_daemons(installations.running_version)
    for daemon in list_daemons(installations.root):
        click.echo(f"hitless {daemon.name} runs version {daemon.version} (PID {daemon.pid})")
