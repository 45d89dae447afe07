"""Options and error handling that commands share. `hitless node serve` imports this module."""

import contextlib
from collections.abc import Iterator

import click

EXIT_BLOCKED = 3
EXIT_TIMEOUT = 4
_CONFIG_KEY = "hitless.config"


def _store_config_path(context: click.Context, _option: click.Parameter, path: str | None) -> None:
    is_explicit = context.get_parameter_source("config") is click.core.ParameterSource.COMMANDLINE
    if path and (is_explicit or _CONFIG_KEY not in context.meta):
        context.meta[_CONFIG_KEY] = path


config_option = click.option(
    "--config",
    envvar="HITLESS_CONFIG",
    show_envvar=True,
    metavar="FILE",
    expose_value=False,
    callback=_store_config_path,
    help="The TOML configuration.",
)
json_option = click.option("--json", "as_json", is_flag=True, help="Print JSON.")
yes_option = click.option("--yes", is_flag=True, help="Skip the prompt, but no check.")
release_option = click.option("--to", "release", required=True, metavar="RELEASE")


def get_config_path() -> str:
    if (path := click.get_current_context().meta.get(_CONFIG_KEY)) is None:
        raise click.UsageError("no configuration: pass --config FILE or set HITLESS_CONFIG")
    return str(path)


@contextlib.contextmanager
def report_errors(*error_types: type[Exception]) -> Iterator[None]:
    """Turn OSError and `error_types` into a message and exit code 1."""
    reported_types: tuple[type[Exception], ...] = (OSError, *error_types)
    try:
        yield
    except BrokenPipeError:
        raise  # click exits quietly.
    except reported_types as error:
        raise click.ClickException(str(error)) from None
