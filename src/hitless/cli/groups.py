"""A command group whose commands are imported only when they run."""

import pkgutil
from collections.abc import Mapping
from typing import Any

import click


class LazyGroup(click.Group):
    """`targets` maps names to "MODULE:ATTRIBUTE". Other packages add commands by entry point."""

    def __init__(
        self, entry_point_group: str, targets: Mapping[str, str] = {}, **options: Any
    ) -> None:
        super().__init__(**options)
        self._entry_point_group = entry_point_group
        self._targets = targets

    def list_commands(self, ctx: click.Context) -> list[str]:
        return [*self._targets, *self.commands, *sorted(self._find_plugins())]

    def get_command(self, ctx: click.Context, cmd_name: str) -> click.Command | None:
        if cmd_name in self.commands:
            return self.commands[cmd_name]
        target = self._targets.get(cmd_name) or self._find_plugins().get(cmd_name)
        command: click.Command | None = pkgutil.resolve_name(target) if target else None
        return command

    def _find_plugins(self) -> dict[str, str]:
        import importlib.metadata  # Not for `hitless node serve`, which every node runs.

        entry_points = importlib.metadata.entry_points(group=self._entry_point_group)
        return {entry_point.name: entry_point.value for entry_point in entry_points}
