"""A component's `launcher` for Python: imports what services share once, then forks each of them.

    python -m hitless.protocol.launcher MODULE...

`supervision.py` describes the protocol. Each command must have the form `python ... -m MODULE`.
"""

import gc
import importlib
import os
import runpy
import socket
import sys

import msgspec

from hitless.protocol import supervised  # noqa: F401 (every service imports it)
from hitless.protocol.supervision import LAUNCH_VARIABLE, MAX_LAUNCH_BYTES, LaunchRequest


def _replace_command_line(command: list[str]) -> None:
    """Make the process table show `command`, as far as it fits."""
    with open("/proc/self/stat", "rb") as file:
        start, end = map(int, file.read().rpartition(b") ")[2].split()[45:47])  # arg_start, arg_end
    content = b"\0".join(map(os.fsencode, command))[: end - start - 1]
    with open("/proc/self/mem", "r+b", buffering=0) as memory:
        os.pwrite(memory.fileno(), content.ljust(end - start, b"\0"), start)


def _run_service_module(request: LaunchRequest, index: int, connection: socket.socket) -> None:
    os.setsid()
    _replace_command_line(request.command)
    connection.send(msgspec.json.encode((index, os.getpid())))
    connection.recv(1)
    with open(os.devnull) as null:
        os.dup2(null.fileno(), connection.detach())
    os.environ[LAUNCH_VARIABLE] = msgspec.json.encode(request.launch).decode()
    module, *sys.argv[1:] = request.command[request.command.index("-m") + 1 :]
    gc.enable()
    runpy.run_module(module, run_name="__main__", alter_sys=True)


def main() -> None:
    gc.disable()
    for name in sys.argv[1:]:
        importlib.import_module(name)
    gc.freeze()  # A collection in a child would copy every page.
    connection = socket.socket(fileno=sys.stdin.fileno())
    requests = msgspec.json.decode(connection.recv(MAX_LAUNCH_BYTES), type=list[LaunchRequest])
    for index, request in enumerate(requests):
        if os.fork() == 0:
            return _run_service_module(request, index, connection)
    os._exit(0)


if __name__ == "__main__":
    main()
