"""`hitless server`."""

import contextlib
import gc
import sys
from collections.abc import Iterator

import click

from hitless.cli.options import config_option, get_config_path, report_errors


@contextlib.contextmanager
def _reduce_import_time() -> Iterator[None]:
    """Saves a third of a restart's imports, which delay its next takeover on a busy machine.

    structlog and httpx import `rich` if they can, for console output that the server never uses.
    """
    module = sys.modules.setdefault("rich", None)  # type: ignore[arg-type]
    gc.disable()
    try:
        yield
    finally:
        gc.freeze()
        gc.enable()
        if module is None:
            del sys.modules["rich"]


@click.command("server")
@config_option
def run_server() -> None:
    """Serve the operator API, and orchestrate while this server is the leader."""
    with _reduce_import_time():
        import uvloop

        from hitless.drivers.discovery import load_driver_factory
        from hitless.orchestrator.state import JournalError
        from hitless.protocol.configuration import ConfigurationError, load_toml
        from hitless.protocol.supervised import configure_process
        from hitless.server.app import serve
        from hitless.server.config import OperatorConfig
        from hitless.server.logs import configure_logging

    path = get_config_path()
    with report_errors(ConfigurationError, JournalError):
        if (config := load_toml(path, OperatorConfig).server) is None:
            raise ConfigurationError(f"{path} has no [server] table")
        create_driver = load_driver_factory(config.driver)
        configure_process("server")
        configure_logging()
        uvloop.run(serve(config, create_driver))
