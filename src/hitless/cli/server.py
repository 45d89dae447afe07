"""`hitless server`."""

import click

from hitless.cli.options import config_option, get_config_path, report_errors


@click.command("server")
@config_option
def run_server() -> None:
    """Serve the operator API, and orchestrate while this server is the leader."""
    import uvloop

    from hitless.drivers.discovery import load_driver_factory
    from hitless.orchestrator.model.state import JournalError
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
        uvloop.run(serve(config, create_driver, path))
