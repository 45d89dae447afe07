import errno
import platform

import pytest

from tests.hypervisor.host import build_spec

ADD_KEY, REQUEST_KEY, KEYCTL, IOPRIO_GET = 248, 249, 250, 252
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
