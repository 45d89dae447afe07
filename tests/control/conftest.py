import pytest
import uvloop

from hitless_cloud.driver.config import BuiltinConfig
from hitless_cloud.driver.driver import BuiltinDriver
from tests.support.control_plane import ControlPlane
from tests.support.database_timeouts import (  # noqa: F401
    default_database_timeouts,
    long_database_timeouts,
    long_lock_timeout,
)


@pytest.fixture
async def create_cloud(database_config, tmp_path):
    clouds = []

    async def start_cloud(release=1, **options):
        clouds.append(ControlPlane(database_config, tmp_path, **options))
        await clouds[-1].start(release)
        return clouds[-1]

    yield start_cloud
    for cloud in clouds:
        await cloud.close()


@pytest.fixture
async def cloud(create_cloud):
    return await create_cloud()


@pytest.fixture
async def create_driver(database_config, tmp_path):
    drivers = []
    (tmp_path / "driver").mkdir()
    tls = ControlPlane(database_config, tmp_path / "driver").issue_certificate("a", "orchestrator")

    async def create_fenced_driver(epoch, nodes=None):
        config = BuiltinConfig("builtin", database_config, "https://127.0.0.1:1/unused")
        drivers.append(BuiltinDriver(config, nodes, tls))
        await drivers[-1].fence(epoch)
        return drivers[-1]

    yield create_fenced_driver
    for driver in drivers:
        await driver.close()


def pytest_asyncio_loop_factories(config, item):
    """The services' own loop. asyncio's drops a connection accepted just before a server closes."""
    return {"uvloop": uvloop.new_event_loop}
