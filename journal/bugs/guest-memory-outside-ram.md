# Nothing limits a guest's memory outside its RAM (open)

**Found by** reading. A process guest of 4 MiB can allocate 256 MiB of anonymous memory, or as much as its host has. The kernel may then kill another guest.

**Cause.** Only the memfd has a fixed size, and a guest's control group has only the CPU controller.

No fix was built. These were considered:

| Idea | Obstacle |
|---|---|
| The memory controller in the guest's group | In cgroup v2 that group is threaded, so that systemd can restart the node agent's unit, and a threaded group cannot have this controller. The guests would need a unit of their own. The RAM of a migrated guest is also charged to the copy processes that wrote it, so one limit would not fit both kinds. |
| `RLIMIT_DATA` or `RLIMIT_AS` | Each of a guest's 256 tasks can be a process with its own limit, and neither counts a further memfd that is not mapped. |
| Any limit | The contract names no size, so a limit would end guests that follow it today. It needs a size in the contract, or a setting. |

**Test.** `test_guest_cannot_allocate_far_more_than_its_memory`, an expected failure.
