# The checker excused a defect's harm after its restore

**Found by** a model's reading of the checker (K35).

**Symptom.** A release that kept failing requests or admitting denied traffic after its canary's restore would have passed.

**Cause.** A finding without a guest was excused until the run ended. The same mistake had three more forms: a finding that sums
several events had only one event's time (lost pings, denied probes, disk errors, broken connections, pauses); the success ratio
covered the whole run; and a schema's defect had no end.

**Fix.** Every excuse ends 10 s after the restore, or after the expansion's undo. A finding carries the time of its last event, and
the ratio leaves out only the requests in that period.

**Test.** `tests/checker/test_defect_harm.py`; 14 of its 27 cases failed before.

**Runs.** One lab with `host_admits_denied_traffic`, at a load average of over 100, paused for missed heartbeats before it reached
the defect. A second, on this checker, had no violation: the last denied probe came 0.1 s after the restore. It was invalid for
missing probes, with half of the CPUs stolen. `benchmarks.defects` has not run with this checker.
