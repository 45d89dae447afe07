"""Reads a project's oslo.config files."""

import configparser
from collections.abc import Sequence
from pathlib import Path

from hitless_openstack.node.programs import CommandError

Options = dict[tuple[str, str], str]  # By section and name.


def load_options(paths: Sequence[str], program: str) -> Options:
    """As in oslo.config, the project's and then the program's `.conf.d` override `paths`."""
    overrides = [
        str(override)
        for path in paths[:1]
        for name in (program.partition("-")[0], program)
        for override in sorted(Path(path).parent.glob(f"{name}.conf.d/[!.]*.conf"))
    ]
    # In oslo.config, no section inherits from [DEFAULT].
    parser = configparser.RawConfigParser(strict=False, default_section="")
    for path in (*paths, *overrides):
        try:
            with open(path, encoding="utf-8-sig") as file:
                parser.read_file(file)
        except OSError as error:
            raise CommandError(f"cannot read {path} of config_files: {error.strerror}") from None
        except configparser.Error:  # Its message can quote a line with a password.
            raise CommandError(f"{path} of config_files is not an INI file") from None
    return {
        (section, name): _remove_quotes(value)
        for section in parser.sections()
        for name, value in parser.items(section)
    }


def is_enabled(options: Options, section: str, name: str) -> bool:
    return options.get((section, name), "").lower() in ("true", "1", "on", "yes")


def _remove_quotes(value: str) -> str:
    return value[1:-1] if len(value) > 1 and value[0] == value[-1] and value[0] in "'\"" else value
