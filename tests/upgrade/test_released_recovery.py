"""A hypervisor of hitless 0.2.1 recovers the guests of a newer one that crashed."""

import pytest

from tests.hypervisor.faults import inject_signal
from tests.hypervisor.host import build_spec, run_host
from tests.hypervisor.load import check_forwarding_without_hypervisor, is_forwarded_by_kernel
from tests.support.waiting import wait_until
from tests.upgrade.test_released_hypervisor import use_released_bundle

pytestmark = pytest.mark.timed  # Each switch is a handoff, which has 80 ms.

CRASH_IN_EXPORT = "local_runtime.LocalRuntime.export_state"
CRASH_AFTER_RESUME = "migration.protocol.engine.MigrationEngine.resume"


@pytest.mark.parametrize("function", [CRASH_IN_EXPORT, CRASH_AFTER_RESUME])
async def test_kernel_forwards_once_the_released_hypervisor_has_recovered(function):
    async with run_host() as host:
        use_released_bundle(host)
        spec, trigger = build_spec(0), inject_signal(host, 3, function, "SIGKILL")
        for release in (2, 3):
            assert (await host.switch_release(release)).state == "succeeded"
        await host.start_guest(spec)
        await wait_until(lambda: is_forwarded_by_kernel(host, spec.address))
        if function == CRASH_AFTER_RESUME:
            assert (await host.switch_release(2)).state == "succeeded"
            trigger.touch()
            assert (await host.switch_release(3)).state == "failed"
        else:
            trigger.touch()
            assert (await host.switch_release(2)).state == "succeeded"
        assert not trigger.exists()
        await wait_until(lambda: is_forwarded_by_kernel(host, spec.address))
        assert (await host.switch_release(3)).state == "succeeded"
        await wait_until(lambda: is_forwarded_by_kernel(host, spec.address))


async def test_packets_of_a_released_hypervisors_guest_flow_without_any_hypervisor():
    """That guest keeps its programs, which stop 4 s after the last renewal by hitless 0.2.1."""
    async with run_host() as host:
        use_released_bundle(host)
        assert (await host.switch_release(2)).state == "succeeded"
        await host.start_guest(spec := build_spec(0))
        assert (await host.switch_release(3)).state == "succeeded"
        await check_forwarding_without_hypervisor(host, spec.address, 5)
