"""A supervised service whose state is a counter in a memfd. DEFECT selects a deliberate failure."""

import asyncio
import os
import signal
import socket

from hitless.protocol.supervised import run_service
from hitless.rpc.tls import TlsConfig, create_context

DEFECT = os.environ.get("DEFECT", "")


class CounterService:
    def __init__(self, context):
        self.context = context
        self.descriptor = None
        if authority := os.environ.get("TLS_AUTHORITY"):
            stem = os.environ["TLS_STEM"]
            create_context(TlsConfig(authority, f"{stem}.crt", f"{stem}.key"), server_side=False)

    def log(self, event):
        with open(os.path.join(self.context.runtime_directory, "events"), "a") as file:
            file.write(f"{self.context.component} {self.context.release} {event}\n")

    def fail_at(self, point):
        if f"exit_at_{point}" == DEFECT:
            os._exit(7)
        if f"stop_at_{point}" == DEFECT:
            os.kill(os.getpid(), signal.SIGSTOP)

    async def prepare(self):
        self.fail_at("prepare")

    async def register(self, *, sole):
        self.log(f"register sole={sole}")
        if DEFECT == "slow_register":
            await asyncio.sleep(1)

    async def start(self, stored):
        self.fail_at("start")
        if "counter" in stored:
            [self.descriptor] = stored["counter"].descriptors
        else:
            self.descriptor = os.memfd_create("counter")
            self.context.descriptors.store("counter", b"", [self.descriptor])
        self.log("start")

    async def stop(self):
        self.log("stop")

    async def retire_peer(self, incarnation):
        self.log(f"retire {incarnation}")

    async def answer_query(self, name, argument):
        os.write(self.descriptor, b".")
        return b"%d" % os.fstat(self.descriptor).st_size

    async def quiesce(self):
        pass

    async def export_state(self, channel, successor_release):
        self.fail_at("export")
        socket.send_fds(channel, [b"counter"], [self.descriptor])
        self.fail_at("exported")

    async def import_state(self, channel):
        self.fail_at("import")
        channel.setblocking(True)
        _, [self.descriptor], _, _ = socket.recv_fds(channel, 100, 1)
        if DEFECT == "slow_import":
            await asyncio.sleep(1)

    def resume(self):
        self.fail_at("resume")
        self.context.descriptors.store("counter", b"", [self.descriptor])

    def release_state(self):
        self.descriptor = None


if DEFECT == "stop_at_launch":
    os.kill(os.getpid(), signal.SIGSTOP)
run_service(CounterService)
