"""The throttle stops the chosen threads of a real process, and never leaves one stopped."""

import os
import select
import signal
import subprocess
import sys
from pathlib import Path

import pytest

from hitless_cloud.linux import ptrace
from hitless_cloud.services.hypervisor.qemu.throttle import CpuThrottle
from tests.support.waiting import block_until, wait_until

PROGRAM = """
import sys, threading
thread = threading.Thread(target=threading.Event().wait, daemon=True)
thread.start()
print(thread.native_id, flush=True)
for line in sys.stdin:
    print(line, end="", flush=True)
"""
TRACER = """
import sys
from hitless_cloud.linux import ptrace
with ptrace.suspend_thread(int(sys.argv[1])):
    sys.stdin.read()
"""
OWNER = """
import asyncio, sys
from hitless_cloud.services.hypervisor.qemu.throttle import CpuThrottle
async def main():
    throttle = CpuThrottle(int(sys.argv[1]), [int(sys.argv[2])], 0.4)
    throttle.start()
    await asyncio.sleep(600)
asyncio.run(main())
"""
PIPES = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True}


@pytest.fixture
def process():
    with subprocess.Popen([sys.executable, "-c", PROGRAM], **PIPES) as process:
        process.thread_id = int(process.stdout.readline())
        yield process
        process.kill()


def read_status(thread_id, name):
    return Path(f"/proc/{thread_id}/status").read_text().partition(f"\n{name}:")[2].split()[0]


def test_other_threads_run_while_one_is_suspended(process):
    with ptrace.suspend_thread(process.thread_id):
        assert read_status(process.thread_id, "State") == "t"
        print("echo", file=process.stdin, flush=True)
        assert process.stdout.readline() == "echo\n"
    assert read_status(process.thread_id, "State") != "t"


def test_thread_continues_when_its_tracer_is_killed(process):
    with subprocess.Popen(
        [sys.executable, "-c", TRACER, str(process.thread_id)], **PIPES
    ) as tracer:
        block_until(lambda: read_status(process.thread_id, "State") == "t", 60)
        tracer.send_signal(signal.SIGKILL)
    block_until(lambda: read_status(process.thread_id, "State") == "S", 60)


def test_throttle_repeats_its_stops_beside_a_stopped_owner_and_ends_with_it(process):
    command = [sys.executable, "-c", OWNER, str(process.pid), str(process.thread_id)]
    with subprocess.Popen(command, **PIPES) as owner:
        try:
            block_until(lambda: read_status(process.thread_id, "State") == "t", 60)
            owner.send_signal(signal.SIGSTOP)
            for state in "StStSt":
                block_until(lambda x=state: read_status(process.thread_id, "State") == x, 60)
            tracer_pid = block_until(lambda: int(read_status(process.thread_id, "TracerPid")), 60)
            tracer = os.pidfd_open(tracer_pid)
        finally:
            owner.kill()
    assert select.select([tracer], [], [], 60)[0]
    os.close(tracer)
    assert read_status(process.thread_id, "TracerPid") == "0"


async def test_throttle_ends_when_it_is_stopped(process):
    throttle = CpuThrottle(process.pid, [process.thread_id], 0.4)
    throttle.start()
    tracer_pid = await wait_until(lambda: int(read_status(process.thread_id, "TracerPid")), 60)
    throttle.stop()
    await wait_until(lambda: not Path(f"/proc/{tracer_pid}").exists(), 60)
    assert read_status(process.thread_id, "TracerPid") == "0"
