import shutil
import tempfile
from pathlib import Path

import pytest

from tests.libvirt.cluster import Cluster
from tests.libvirt.fleets import Fleet, build_wheels


def pytest_addoption(parser):
    parser.addoption("--lab", type=Path, help="The directory of a running lab to use.")


@pytest.fixture(scope="session")
def cluster(request):
    if directory := request.config.getoption("lab"):
        yield Cluster(directory)
        return
    cluster = Cluster(Path(tempfile.mkdtemp(prefix="hitless-libvirt-")))
    with cluster.boot_machines():
        cluster.install()
        build_wheels(cluster)
        yield cluster
    if not request.session.testsfailed:
        shutil.rmtree(cluster.directory, ignore_errors=True)


def install_fleet(request, cluster, name):
    fleet = Fleet(cluster, name)
    if not request.config.getoption("lab"):
        assert "Plan: " in fleet.install()
    return fleet


@pytest.fixture(scope="session")
def libvirt_fleet(request, cluster):
    return install_fleet(request, cluster, "libvirt")


@pytest.fixture(scope="session")
def ceph_fleet(request, cluster):
    return install_fleet(request, cluster, "ceph")
