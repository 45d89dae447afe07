# The checker reported a guest without a process

**Found by** runs of `all-lost-and-one-late.toml` and `lost-clone-source.toml` in `scenarios/database`, on a busy machine.

**Symptom.** G1, "guest answered, but has no process". Each guest had started over 5 s after its create, as the control
plane returned, and the churn deleted it 0.11 s or 0.04 s after its first reply. The histories showed no other violation.

**Cause.** The process watcher polls. It scans every 20 to 100 ms, ran up to 70 ms late, and examines a process that has not
called `exec` at a tenth of its age. It can miss a guest that lives so briefly, so any lab test with churn could fail.

**Fix.** Before a delete, the watcher scans at once if it has not seen the guest. The check is unchanged. On a lab of several
machines, only the first machine's watcher does so.

**Test.** `tests/checker/test_short_lived_guest.py`.
