"""A guest that can migrate, and evaluates the Python statements that it receives over UDP.

Only its RAM and its descriptors outlast a migration. It replies with the variable `result`.
"""

import ctypes
import json
import mmap
import os
import select
import socket
import struct
import traceback

PARK, PARKED, RESUME = 1, 2, 3
COMMAND_DESCRIPTOR, PORT = 100, 7000
_USERFAULTFD_CALL = {"x86_64": 323}.get(os.uname().machine, 282)


def handle_control(control, is_parked):
    while True:
        message, descriptors, _, _ = socket.recv_fds(control, 2048, 250)
        kind, *numbers = struct.unpack(f"<{len(message) // 4}I", message)
        for descriptor, target in reversed(list(zip(descriptors, numbers, strict=False))):
            if descriptor != target:
                os.dup2(descriptor, target)
                os.close(descriptor)
        if kind == PARK:
            control.send(struct.pack("<2I", PARKED, *numbers))
        is_parked = kind == PARK or (is_parked and kind != RESUME)
        if not is_parked:
            return


def move_socket(connection, target):
    os.dup2(connection.fileno(), target)
    connection.close()


def open_socket(descriptor):
    return socket.socket(fileno=os.dup(descriptor))


def bind_udp(address):
    connection = socket.socket(type=socket.SOCK_DGRAM)
    connection.bind(address)
    return connection


def connect_pair():
    with socket.create_server(("127.0.0.1", 0)) as listener:
        return socket.create_connection(listener.getsockname()), listener.accept()[0]


def read_sizes(descriptor):
    """Return the size of each read until the queue stays empty, or a stream ends with 0."""
    sizes = []
    with open_socket(descriptor) as connection:
        while select.select([connection], [], [], 0.5)[0]:
            sizes.append(len(connection.recv(1 << 20)))
            if not sizes[-1] and connection.type == socket.SOCK_STREAM:
                break
    return sizes


def main():
    control = socket.socket(fileno=4)
    assert ctypes.CDLL(None).syscall(_USERFAULTFD_CALL, 1) == 6
    ram = mmap.mmap(3, 0)
    if os.environ.get("HITLESS_GUEST_INCOMING"):
        handle_control(control, True)
    else:
        move_socket(bind_udp(("", PORT)), COMMAND_DESCRIPTOR)
    command = socket.socket(fileno=COMMAND_DESCRIPTOR)
    while True:
        if control in select.select([control, command], [], [])[0]:
            handle_control(control, False)
            continue
        request, peer = command.recvfrom(4096)
        variables = globals() | {"ram": ram, "result": None}
        try:
            exec(request, variables)
        except Exception:
            variables["result"] = traceback.format_exc()
        command.sendto(json.dumps(variables["result"]).encode(), peer)
        variables.clear()  # Closes the sockets that have no target.


if __name__ == "__main__":
    main()
