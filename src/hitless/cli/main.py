"""The `hitless` program. A command's module is imported only when that command runs."""

import importlib

import click

from hitless.cli.options import config_option
from hitless.protocol.escaping import escape_controls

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
    "release": "release:release",
    "node": "node:node",
    "database": "database:database",
    "certificate": "certificate:certificate",
    "server": "server:run_server",
    "lab": "lab:lab",
}


class _LazyGroup(click.Group):
    def list_commands(self, ctx: click.Context) -> list[str]:
        return list(_COMMANDS)

    def get_command(self, ctx: click.Context, cmd_name: str) -> click.Command | None:
        if cmd_name not in _COMMANDS:
            return None
        module, attribute = _COMMANDS[cmd_name].split(":")
        command: click.Command = getattr(
            importlib.import_module(f"hitless.cli.{module}"), attribute
        )
        return command

    def invoke(self, ctx: click.Context) -> object:
        try:
            return super().invoke(ctx)
        except click.ClickException as error:  # It may quote a server, a node or a file.
            message = "\n".join(map(escape_controls, error.format_message().split("\n")))
            if message == error.format_message():
                raise
            is_usage_error = isinstance(error, click.UsageError)
            raise (click.UsageError if is_usage_error else click.ClickException)(message) from None


@click.group(cls=_LazyGroup, context_settings={"help_option_names": ["-h", "--help"]})
@click.version_option(package_name="hitless")
@config_option
def main() -> None:
    """Upgrade every layer of a running private cloud while its guests keep running.

    Exit codes: 0 success, 1 error, 2 usage, 3 blocked or paused, 4 timeout.
    """
