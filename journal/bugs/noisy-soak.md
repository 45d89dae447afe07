# A busy machine hid a gross defect, and got network nodes blamed

**Found by** earlier runs (K21, K22).

**Symptom.** An API that was stopped for 250 of every 300 ms passed its canary. When a machine's hosts fell silent, the
analysis named two network nodes.

**Cause.** A block is worse only above twice the usual latency, which can exceed the defect. A network node's probes end
at guests, so they fail with those guests' hosts.

**Fix.** A soak does not end while over a third of a node's last 30 blocks exceed the reference by the metric's
`gross_effect`, without any factor. After 60 s it pauses, and resumes by itself. While a host is unreachable, other
roles' probes of guests are dropped.

**Cost.** A good release pauses if the API's reads become 150 ms slower during the soak of the expansion or activation.
A network canary is not restored for lost packets until a silent host is back or deferred.

**Test.** `tests/orchestrator/test_noisy_evidence.py`, on simulated samples. The run at Morrow's size was not repeated.
The pause of a good release on starved CPUs has an expected failure in `tests/lab/test_open_bugs.py`, which has not shown it yet. Its one run, at a
load average of over 100, missed the deadline of 900 s without a pause: one soak of 30 s took 432 s, and a control node waited 340 s for its turn.

**Measured.** In one lab run of a good release at a load average of about 100 on 32 cores, the API's 90th percentile had
a median of 93 ms, and the criterion held in 1 of 170 intervals. In another, the expansion's soak lasted over 200 s
without a cause, which was not recorded; since then the 60 s also run while the causes alternate.

**Rejected.** A limit on the latency itself would stop every upgrade of a cloud that is steadily slow. Members that miss
heartbeats on a starved machine still pause a good release, as they must.

**Why no fix is possible.** A starved member and a hung one both send nothing, and O4 requires a pause within 30 s of the latter.
Any timeout within that limit is exceeded by enough starvation. That pause ends by itself.
