"""The set-up that the benchmarks of the control plane share."""

import contextlib
import tempfile
from pathlib import Path

from tests.support.control_plane import ControlPlane
from tests.support.postgres import run_server


@contextlib.asynccontextmanager
async def create_control_plane():
    """Yield a control plane with no service, on an empty database of its own PostgreSQL server."""
    with run_server() as server, tempfile.TemporaryDirectory() as directory:
        cloud = ControlPlane(server.create_database(), Path(directory))
        try:
            yield cloud
        finally:
            await cloud.close()
