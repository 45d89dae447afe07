import shutil
import tempfile
from pathlib import Path

import pytest

from tests.openstack.cloud import Cloud
from tests.openstack.deployment import Deployment
from tests.openstack.lab import install_lab


def pytest_addoption(parser):
    parser.addoption("--lab", type=Path, help="The directory of a running lab to use.")


@pytest.fixture(scope="session")
def cloud(request):
    if directory := request.config.getoption("lab"):
        yield Cloud(directory)
        return
    cloud = Cloud(Path(tempfile.mkdtemp(prefix="hitless-openstack-")))
    with cloud.boot_nodes():
        install_lab(cloud)
        yield cloud
    if not request.session.testsfailed:
        shutil.rmtree(cloud.directory, ignore_errors=True)


@pytest.fixture(scope="session")
def deployment(cloud):
    return Deployment(cloud, reboots_hosts=True)
