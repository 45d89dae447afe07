"""`hitless deploy`. Its commands run on the operator's machine."""

import datetime
import importlib.util
import json
import os
import sys
from pathlib import Path

import click

from hitless.cli.options import report_errors
from hitless.cli.release import INPUT_FILE
from hitless_cloud.deployment.generation import (
    ANSIBLE_INVENTORY,
    PLAYBOOK_PATH,
    generate_deployment,
)

_RENEWAL_PERIOD = datetime.timedelta(days=60)
_MAX_LISTED_COUNT = 5
_FORK_COUNT = 50
_inventory_argument = click.argument("inventory", type=INPUT_FILE)


@click.group()
def deploy() -> None:
    """Configure and install the built-in cloud from one inventory file."""


def _format_names(names: list[str]) -> str:
    remainder = len(names) - _MAX_LISTED_COUNT
    return ", ".join(names[:_MAX_LISTED_COUNT]) + (
        f" and {remainder} more" if remainder > 0 else ""
    )


def _generate_files(inventory: Path) -> Path:
    with report_errors(ValueError):
        outcome = generate_deployment(inventory)
    changes = _format_names(outcome.changed_nodes) or "none"
    click.echo(f"{outcome.output_directory} has {outcome.node_count} nodes. Changed: {changes}.")
    if outcome.removed_nodes:
        names = _format_names(outcome.removed_nodes)
        click.echo(f"No longer in the inventory, and left as they run: {names}.")
    limit = datetime.datetime.now(datetime.UTC) + _RENEWAL_PERIOD
    if expiring := [name for name, time in outcome.expiry_times.items() if time <= limit]:
        click.echo(
            f"Warning: the certificates of {_format_names(expiring)} expire within"
            f" {_RENEWAL_PERIOD.days} days; run `hitless certificate renew` first.",
            err=True,
        )
    return outcome.output_directory


@deploy.command("generate")
@_inventory_argument
def generate_files(inventory: Path) -> None:
    """Write every node's configuration, certificates and units beside INVENTORY.

    Existing keys, secrets and valid certificates are kept.
    """
    _generate_files(inventory)


@deploy.command("install", context_settings={"ignore_unknown_options": True})
@_inventory_argument
@click.option("--new-cloud", is_flag=True, help="Create the databases if they do not exist.")
@click.option(
    "--restart-database",
    is_flag=True,
    help="Apply changed database settings, on one control node at a time.",
)
@click.option("--force", is_flag=True, help="Also replace a node's identity, secrets or edits.")
@click.argument("ansible_options", nargs=-1, type=click.UNPROCESSED)
def install_files(inventory: Path, ansible_options: tuple[str, ...], **flags: bool) -> None:
    """Run `generate`, and install the result with Ansible.

    ANSIBLE_OPTIONS go to ansible-playbook, such as --limit NODE, --check, --diff or --user NAME.
    """
    if importlib.util.find_spec("ansible") is None:
        raise click.ClickException("Ansible is missing; run `pip install 'hitless[deploy]'`")
    hosts_path = _generate_files(inventory) / ANSIBLE_INVENTORY
    variables = json.dumps({f"hitless_{name}": value for name, value in flags.items()})
    options = [f"--inventory={hosts_path}", f"--extra-vars={variables}"]
    options += [f"--forks={_FORK_COUNT}", "--user=root", *ansible_options]
    os.environ.setdefault("ANSIBLE_DISPLAY_SKIPPED_HOSTS", "false")
    command = [sys.executable, "-Pm", "ansible.cli.playbook", str(PLAYBOOK_PATH), *options]
    os.execv(sys.executable, command)
