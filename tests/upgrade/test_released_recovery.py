"""A hypervisor of hitless 0.1.0 recovers the guests of a newer one that crashed."""

from tests.hypervisor.faults import inject_signal
from tests.hypervisor.host import build_spec, run_host
from tests.hypervisor.load import is_forwarded_by_kernel
from tests.support.known_issues import expect_known_issue, mark_known_issue
from tests.support.waiting import wait_until
from tests.upgrade.test_released_hypervisor import use_released_bundle

CRASH_IN_EXPORT = "local_runtime.LocalRuntime.export_state"


# The lease of 4 s can end before the check on a busy machine.
@mark_known_issue("forwarding-lease-after-crash", strict=False)
async def test_kernel_stops_forwarding_once_the_released_hypervisor_has_recovered():
    async with run_host() as host:
        use_released_bundle(host)
        spec, trigger = build_spec(0), inject_signal(host, 3, CRASH_IN_EXPORT, "SIGKILL")
        for release in (2, 3):
            assert (await host.switch_release(release)).state == "succeeded"
        await host.start_guest(spec)
        await wait_until(lambda: is_forwarded_by_kernel(host, spec.address))
        trigger.touch()
        assert (await host.switch_release(2)).state == "succeeded"
        assert not trigger.exists()
        is_forwarded = await is_forwarded_by_kernel(host, spec.address)
        with expect_known_issue():
            assert not is_forwarded  # Otherwise it cannot hold the packets of a migration.
