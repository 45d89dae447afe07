import asyncio

import pytest

from tests.hypervisor.host import build_spec, run_host


@pytest.fixture
async def host():
    async with run_host() as running_host:
        yield running_host


@pytest.fixture
async def specs(host):
    """The specifications of four running guests."""
    specs = [build_spec(index) for index in range(4)]
    await asyncio.gather(*map(host.start_guest, specs))
    return specs
