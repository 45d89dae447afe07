# A defect that no probe exercises passes its canary (open)

**Found by** a model-run check of the canary analysis (K21); see [canary-check.md](../measurements/canary-check.md).

**Symptom.** A release that breaks attaching an existing volume, large guests or administration reaches every
node without a pause. So does one that slows all roles alike, by less than 150 ms for reads and 500 ms or more otherwise, at the expansion or activation.

**Cause.** A soak compares what the probes measure, and they use a part of the features. After a change of all nodes,
an equal slowdown of every role cannot be told from load.

**Why it is open.** No finite set of probes covers every defect. The part that noise
caused is fixed: [noisy-soak.md](noisy-soak.md). Signals on tenants' own error rates cover the rest.

**What the upgrade depends on** is covered by the [migration check](../design/migration-check.md), if it drains hosts. That also attaches a
volume in use: in one run of `canary-drain.toml` whose storage agent failed in `verify_server`, the upgrade paused at the first canary with
`guest.migration`, and was rolled back. A release that is handed off gets no such check.

**Test.** `tests/lab/test_unprobed_defect.py`, expected to fail.

**Gross slowdowns.** Only the API's reads had a `gross_effect`. Every other margin grew with the square of the other roles'
slowdown, so in simulated samples, writes of 900 ms in place of 15 ms passed. Now the 10th percentile of every latency has one, of at
least 500 ms (`tests/orchestrator/test_shared_slowdown.py`). It was not set lower because a busy machine gives the same samples
([noisy-soak.md](noisy-soak.md)).
