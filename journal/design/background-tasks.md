# Failures of background tasks

## Problem

`TaskSet` logged a failed task and went on. A conductor whose heartbeat flush had ended still answered the
watchdog's pings, and served no member.

## Decision

`spawn` ends the process with `os._exit(1)`, and the node agent or systemd restarts it. `spawn_isolated` logs.

| Option | Outcome |
|---|---|
| `asyncio.TaskGroup` everywhere | Not built. A service's tasks start in `prepare`, `register` and `start`, which are separate commands, so no block encloses them |
| Raise `SystemExit` in the event loop | Rejected. It runs every task's cleanup and joins the threads; either can hang, and only the crash path is tested for keeping guests |
| **`os._exit` by default** | Kept |

| Isolated | Why |
|---|---|
| A guest's deletion, copy, QEMU replacement and packet forwarding; storing the guests after a handoff | One guest's error must not pause the host's other guests |
| A TLS handshake, a command from the node agent | It concerns one peer or request |
| Database connection attempts, the client's search for the leader | The caller receives the error |
| The forecast, storing the netfilter sockets, reaping the descriptor holder | The service is correct without them |
| The reboot command | A restarted node agent would repeat it, and fail again. The step times out instead |
| One node in the lab's supervisor | The lab is PID 1 of all nodes. Observers and the run's own tasks make the run invalid instead |

## A correlated failure that this would have added

Every hypervisor sends heartbeats from a background task. A defective conductor that refused one, or replied with
invalid bytes, used to end that task. It would now have restarted the hypervisors of the whole fleet at once. Both
cases are retried as connection errors. The dirty-rate monitor is repeated after an error for the same reason.
