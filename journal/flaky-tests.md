# Flaky tests

Each entry is a test that failed at random, with its cause. Counts are from 8-core VMs with
Python 3.11.2.

## The supervisor did not exit after its launcher was killed

`test_killed_launcher_takes_its_lab_with_it` timed out: the supervisor stayed in `epoll_wait` with
only its `upstream` child. This was a defect of the lab, not of the test.

A dump of the hung supervisor's tasks showed `power_on` requests in
`create_subprocess_exec` → `transport._wait()`, with return code -9 and `_pipes = {0: None, 1: None}`.
`asyncio.run` ends by cancelling every task, including the transport's private `_connect_pipes`
task. The cancelled caller kills the child and waits, but the transport wakes it only once every
pipe has been connected and disconnected. Cancelling the caller alone is safe.

| Option | Result |
|---|---|
| Cancel the requests first, or `os._exit`, in the supervisor | Not tried: `lab up` and `lab run` call `run_program` too |
| uvloop | No hang, but it would replace the event loop of every lab command |
| `Popen`, a pidfd, and memfds for input and output | Chosen: no background task or thread, so a cancellation has nothing to interrupt |

With the launcher killed 0 to 300 ms after a node's boot began, four labs at once, the supervisor
hung in 21 of 100 runs before and in 0 of 100 after.

Other programs were checked by returning from the main coroutine 0 to 9 loop iterations after a
spawn began:

| Spawn | Hangs with asyncio | With uvloop |
|---|---|---|
| Two pipes (the old `run_program`) | 5 of 10 | 0 |
| One pipe | 3 of 10 | 0 |
| No pipe (`run_command`, the old `Worker.start`) | 1 of 10 | 0 |

The server, the services and the observers run on uvloop. `Worker.start` now uses `Popen`. The node
agent reached that cancellation on SIGINT, which also killed a running command; SIGINT now has its
default action, as SIGTERM has. `tests/lab/test_subprocesses.py` is the regression test.

## No G5 finding in the broken cloud

`test_each_broken_promise_is_reported` kills the hypervisor of `host-2` and expects lost pings. In
the failed run the checker was right: the guest's pings were answered. The history showed that the
serving hypervisor (PID 32715) never exited, and that the prepared successor (PID 2149) did. The
test took the lowest PID, and the PIDs had wrapped at 32768 between the boot and the upgrade.

It now takes the oldest process, as the lab's fault injection does. No assertion changed. With the
wraparound forced through `ns_last_pid`, the test failed in 5 of 5 runs before and in 0 of 5 after.
