import contextlib
import socket
import subprocess

import pytest

from hitless_cloud.services import checks
from tests.agents.overlay import Overlay


@pytest.fixture(autouse=True)
def short_convergence_timeout(monkeypatch):
    monkeypatch.setattr(checks, "CONVERGENCE_TIMEOUT_S", 0.3)


@pytest.fixture
def overlay(request, tmp_path):
    with contextlib.closing(Overlay(tmp_path, getattr(request, "param", 1))) as created:
        created.wait_until_applied()
        yield created


@pytest.fixture
def nbd_address(tmp_path):
    """An nbdkit on loopback that creates exports of 5 GB in `tmp_path`/exports."""
    (tmp_path / "exports").mkdir()
    options = f"dir={tmp_path}/exports size=5000000000"
    script = f"""LISTEN_PID=$$ LISTEN_FDS=1 exec nbdkit --exit-with-parent ondemand {options} \\
        command='truncate -s $size "$disk"' 3<&0 </dev/null"""
    with socket.create_server(("127.0.0.1", 0)) as listener:
        address = f"127.0.0.1:{listener.getsockname()[1]}"
        process = subprocess.Popen(["sh", "-c", script], stdin=listener)
    yield address
    process.kill()
    process.wait()
