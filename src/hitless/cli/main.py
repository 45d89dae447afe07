"""The `hitless` program. A command's module is imported only when that command runs."""

import click

from hitless.cli.groups import LazyGroup
from hitless.cli.options import config_option

# Command name to "MODULE:ATTRIBUTE" under hitless.cli.
_COMMANDS = {
    "check": "upgrade:check_release",
    "stage": "upgrade:stage_release",
    "plan": "upgrade:show_plan",
    "apply": "upgrade:apply_plan",
    "status": "progress:show_status",
    "history": "progress:show_history",
    "report": "report:show_report",
    "wait": "progress:wait_for_state",
    "pause": "upgrade:pause_operation",
    "resume": "upgrade:resume_operation",
    "set": "upgrade:change_limits",
    "rollback": "upgrade:roll_back",
    "finalize": "upgrade:finalize_upgrade",
    "host": "host:host",
    "member": "host:member",
    "user": "user:user",
    "release": "release:release",
    "journal": "journal:journal",
    "node": "node:node",
    "self": "installation:installation",
    "certificate": "certificate:certificate",
    "server": "server:run_server",
}


@click.group(
    cls=LazyGroup,
    entry_point_group="hitless.commands",
    targets={name: f"hitless.cli.{target}" for name, target in _COMMANDS.items()},
    context_settings={"help_option_names": ["-h", "--help"]},
)
@click.version_option(package_name="hitless")
@config_option
def main() -> None:
    """Upgrade a running private cloud while its guests keep running.

    Exit codes: 0 success, 1 error, 2 usage, 3 blocked or paused, 4 timeout.
    """
