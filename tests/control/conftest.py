import pytest
import uvloop

from tests.support.control_plane import ControlPlane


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


def pytest_asyncio_loop_factories(config, item):
    """The services' own loop. asyncio's drops a connection accepted just before a server closes."""
    return {"uvloop": uvloop.new_event_loop}
