# A cut link froze and then ended a throttled QEMU guest

**Found by** a model-run test, `outside/01`. The same model's reading found `outside/08`.

**Cause.** From QEMU 9.2 on, auto-converge has a timer that syncs the dirty bitmap every 5 s, with the global lock. It waits for a mutex that the migration thread holds while its write is blocked, which froze the guest for 5.9 s.
Five seconds after the abort it fired again, and QEMU failed the assertion `ram_state`. Each of its syncs is also a `MIGRATION_PASS` event, so a throttled guest got 150 s instead of 30 passes.

**Fix.** Auto-converge is off. From the third pass on, a child process of the hypervisor stops the virtual CPUs' threads with `ptrace` for the pool's ratio of each 25 ms (`qemu/throttle.py`). It exits with the hypervisor.

| Option | Why not |
|---|---|
| Abort before the timer can block | The timer can still overlap any abort. |
| `SIGSTOP`, as for process guests | It stops QEMU's copy too. |
| `stop` and `cont` | Each drains the disk and purges the network queues, and races with the migration's own stop. |
| `cpu.max` | A host need not have the controller, and the limit would outlive the hypervisor. |
| A thread of the hypervisor | The first fix. A model-run test (`guests2`) stopped the hypervisor, and the guest stayed frozen for 3.6 s, until the node agent had replaced it. |
| `dirty-limit` | It needs KVM's dirty ring. |

**Cost.** A thread that is stopped while it holds QEMU's global lock delays the guest's devices for 10 ms. A host that forbids `ptrace` logs a warning and does not throttle. KVM is not tested.

**Tests.** `test_throttled_machine_survives_a_cut_link` and `test_cpu_throttle.py`. Half of the seeded aborts allow a throttle.
