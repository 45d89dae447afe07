# A new leader uncordoned a host that had failed its gate and its restore

**Found by** a model-run test, `core/04`.

**Symptom.** Two seconds after a takeover, a host that dropped all its guests' packets was back in service, with no
`resume`.

**Cause.** The failure journaled a new baseline at once, for the resume to use. It omitted the silent guests, so any
other new attempt passed the gate too.

**Fix.** That `BaselineRecorded` carries the blockers. The replay keeps it aside until an operator's `Resumed` or a
rollback, and until then every attempt on the node ends with those blockers. A corrected release discards it, and has to
pass the original gate.

**Cost.** An optional field. A deferred host in that state keeps its slot until the resume.

**Tests.** `test_host_that_fails_its_restore_stays_cordoned_until_a_resume`.
