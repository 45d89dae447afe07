"""A real HAProxy with deploy/openstack/hold-requests.lua, in front of one API."""

import concurrent.futures
import contextlib
import os
import socket
import subprocess
import time
import uuid
from pathlib import Path

import httpx

from hitless_openstack.node import proxy
from hitless_openstack.node.programs import CommandError
from tests.support.waiting import block_until

SCRIPT = (Path(__file__).parents[2] / "deploy/openstack/hold-requests.lua").read_text()
RULE = "http-request lua.hitless_hold if !METH_GET"


def is_serving(socket_path, process):
    """The socket's file exists before HAProxy listens on it."""
    try:
        return f"\nPid: {process.pid}\n" in proxy.send_command(socket_path, "show info")
    except CommandError:
        return False


class HoldProxy:
    def __init__(self, directory, listener, executor):
        self.sockets = (str(directory / "admin"),)
        self.url = f"http://127.0.0.1:{listener.getsockname()[1]}"
        self._directory, self._listener, self._executor = directory, listener, executor
        self._process, self._previous_processes = None, []
        self.state_path = directory / "hitless-holds"
        self._boot_id_path = directory / "boot_id"
        self._boot_id_path.write_text(f"{uuid.uuid4()}\n")

    def start(self, api_address, *, script=SCRIPT, rule=RULE, server_options=""):
        """Replaces the running process."""
        self.stop()
        directory, descriptor = self._directory, self._listener.fileno()
        for path in ("/var/lib/haproxy/", "/proc/sys/kernel/random/"):
            assert path in script or not script
            script = script.replace(path, f"{directory}/")
        (directory / "hold.lua").write_text(script)
        (directory / "haproxy.cfg").write_text(
            f"global\nmaxconn 50\nnbthread 1\nstats socket {self.sockets[0]} level admin\n"
            f"lua-load {directory}/hold.lua\n"
            f"listen nova-api\nmode http\nbind fd@{descriptor}\n{rule}\n"
            f"server a {api_address} {server_options}\n"
        )
        command = ["haproxy", "-q", "-f", directory / "haproxy.cfg"]
        self._process = subprocess.Popen(command, pass_fds=[descriptor])
        while not is_serving(self.sockets[0], self._process):
            assert self._process.poll() is None
            time.sleep(0.01)

    @contextlib.contextmanager
    def reload(self):
        """Yield the old process, which still serves after the new one has loaded the script."""
        directory = self._directory
        os.mkfifo(gate_path := directory / "gate")
        (directory / "gate.lua").write_text(f'io.open("{gate_path}"):read("a")\n')
        (directory / "gate.cfg").write_text(f"global\nlua-load {directory}/gate.lua\n")
        previous = self._process
        self._previous_processes.append(previous)
        command = [*previous.args, "-f", directory / "gate.cfg", "-sf", str(previous.pid)]
        self._process = subprocess.Popen(command, pass_fds=[self._listener.fileno()])
        with gate_path.open("w"):
            yield previous
        block_until(lambda: is_serving(self.sockets[0], self._process), 50)

    def reboot(self, api_address, synced_state=None, **options):
        """With `synced_state`, the power fails before any later state has reached the disk."""
        self.stop()
        self._boot_id_path.write_text(f"{uuid.uuid4()}\n")
        if synced_state is not None:
            self.state_path.write_text(synced_state)
        self.start(api_address, **options)

    def stop(self):
        if self._process:
            for process in (self._process, *self._previous_processes):
                process.kill()
                process.wait()
            (self._directory / "admin").unlink(missing_ok=True)

    def send_request(self, method, path, body=None):
        """Return a future of the response."""
        options = {"json": body, "timeout": 60, "trust_env": False}
        return self._executor.submit(httpx.request, method, self.url + path, **options)

    def is_delayed(self, future):
        """Return True once the request has waited in HAProxy for a second, with no server."""
        while not future.done():
            for line in proxy.send_command(self.sockets[0], "show sess").splitlines():
                if "be=nova-api srv=<none>" in line and " age=0s " not in line:
                    return True
            time.sleep(0.02)
        return False


@contextlib.contextmanager
def create_hold_proxy(directory):
    with (
        socket.create_server(("127.0.0.1", 0)) as listener,
        concurrent.futures.ThreadPoolExecutor() as executor,
    ):
        hold_proxy = HoldProxy(directory, listener, executor)
        try:
            yield hold_proxy
        finally:
            hold_proxy.stop()
