"""A guest for the hypervisor's tests: UDP echo, and file operations requested over TCP."""

import contextlib
import ctypes
import fcntl
import json
import mmap
import os
import socket
import threading

VOLUME = 5
PORT = 7000


def write_synced(offset, text):
    length = os.pwrite(VOLUME, text.encode(), offset)
    os.fsync(VOLUME)
    return length


def lock_second_handle():
    with open("/volume", "rb") as file:
        fcntl.flock(file, fcntl.LOCK_EX)


def call_kernel(number, *arguments):
    """Return the result, or the negated error number."""
    result = ctypes.CDLL(None, use_errno=True).syscall(number, *map(ctypes.c_long, arguments))
    return result if result >= 0 else -ctypes.get_errno()


def describe_sandbox():
    descriptors = []
    for descriptor in range(1024):
        with contextlib.suppress(OSError):
            if os.get_inheritable(descriptor):
                descriptors.append(descriptor)
    return {
        "user_id": os.getuid(),
        "scheduler": os.sched_getscheduler(0),
        "root": sorted(os.listdir("/")),
        "writable": [path for path in ("/", "/usr", "/dev") if os.access(path, os.W_OK)],
        "interfaces": [name for _, name in socket.if_nameindex()],
        "descriptors": descriptors,
        "volume_bytes": os.fstat(VOLUME).st_size,
    }


NONCE = os.urandom(8).hex()
OPERATIONS = {
    "get_nonce": lambda: NONCE,
    "write": write_synced,
    "read": lambda offset, length: os.pread(VOLUME, length, offset).decode(),
    "fsync": os.fsync,
    "fdatasync": os.fdatasync,
    "flock": lambda operation: fcntl.flock(VOLUME, operation),
    "lock_second_handle": lock_second_handle,
    "describe_sandbox": describe_sandbox,
    "call_kernel": call_kernel,
}


def serve_connection(connection):
    with contextlib.suppress(OSError), connection:
        for line in connection.makefile():
            name, *arguments = json.loads(line)
            try:
                result = OPERATIONS[name](*arguments)
            except OSError as error:
                result = {"errno": error.errno}
            connection.sendall(json.dumps(result).encode() + b"\n")


def echo_datagrams(endpoint):
    while True:
        endpoint.sendto(*endpoint.recvfrom(2048))


def accept_connections(listener):
    while True:
        threading.Thread(target=serve_connection, args=(listener.accept()[0],)).start()


def main():
    memory = mmap.mmap(3, 0)
    memory.write(b"\1" * len(memory))
    endpoint = socket.socket(type=socket.SOCK_DGRAM)
    endpoint.bind(("", PORT))
    threading.Thread(target=echo_datagrams, args=(endpoint,)).start()
    threading.Thread(target=accept_connections, args=(socket.create_server(("", PORT)),)).start()
    os.read(4, 1)  # EOF once the hypervisor and the descriptor store are both gone.
    os._exit(0)


if __name__ == "__main__":
    main()
