import errno
import mmap
import platform
from pathlib import Path

import pytest

from tests.hypervisor.host import build_spec
from tests.support.known_issues import expect_known_issue, mark_known_issue

MMAP, ADD_KEY, REQUEST_KEY, KEYCTL, IOPRIO_GET = 9, 248, 249, 250, 252
KEYCTL_GET_KEYRING_ID, SESSION_KEYRING, USER_KEYRING = 0, -3, -4


@pytest.mark.skipif(platform.machine() != "x86_64", reason="uses its system call numbers")
async def test_guest_has_no_keyring(host):
    guest = await host.start_guest(build_spec(0))
    for arguments in (
        (KEYCTL, KEYCTL_GET_KEYRING_ID, SESSION_KEYRING, 0),
        (KEYCTL, KEYCTL_GET_KEYRING_ID, USER_KEYRING, 0),
        (ADD_KEY, 0, 0, 0, 0, 0),
        (REQUEST_KEY, 0, 0, 0, 0),
    ):
        assert await guest.call("call_kernel", *arguments) == -errno.ENOSYS
    assert await guest.call("call_kernel", IOPRIO_GET, 1, 0) >= 0


@pytest.mark.skipif(platform.machine() != "x86_64", reason="uses its system call numbers")
@mark_known_issue("guest-memory-outside-ram")
async def test_guest_cannot_allocate_far_more_than_its_memory(host):
    guest = await host.start_guest(build_spec(0, memory_mib=4))
    flags = mmap.MAP_PRIVATE | mmap.MAP_ANONYMOUS | mmap.MAP_POPULATE
    result = await guest.call("call_kernel", MMAP, 0, 256 << 20, mmap.PROT_WRITE, flags, -1, 0)
    pid = host.find_guest_pids()["guest-0"]
    resident_size = int(Path(f"/proc/{pid}/statm").read_text().split()[1]) * mmap.PAGESIZE
    with expect_known_issue():
        assert resident_size < 256 << 20, result
