from tests.support.postgres import database_config, postgres_server  # noqa: F401
