import shutil
import tempfile
from pathlib import Path

import pytest

from tests.openstack.cloud import Cloud


@pytest.fixture(scope="session")
def cloud(request):
    directory = Path(tempfile.mkdtemp(prefix="hitless-openstack-"))
    print(f"\nLogs are in {directory}, which is kept if the test fails.")
    cloud = Cloud(directory)
    with cloud.cleanups:
        cloud.start()
        yield cloud
    if not request.session.testsfailed:
        shutil.rmtree(directory, ignore_errors=True)
