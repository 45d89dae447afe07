# A drain was selected before its destination's uncordon (fixed)

**Found by** a run of two hosts with one QEMU guest of 2 GiB each. One host switches in place, and the other reboots.

**Symptom.** The upgrade paused with `insufficient_capacity` right after the first host's switch, and resumed by itself after 5.4 s.
The checker reported the pause (O4). The pool had enough memory all the time.

**Cause.** A switched host's uncordon [waits up to 20 ms](../design/serial-path.md) for the next host's cordon, and then for its commit. A reservation
and a survey flushed it first, but the selection of a drain did not. With no host in maintenance, the planner took the cordon for a lasting one.
The run's history does not record the planner's view, so that is inferred from the journal, and from a simulation with the same pause. With its own latencies the simulator does not show it.

**Fix.** A required selection flushes the pending uncordons. An optional one starts no pause and runs between switches, so it does not, and those still share a
transaction. The reservation after a required selection flushed them anyway.

**Test.** `tests/orchestrator/test_cordon_exchange.py`, which fails without the fix.
