# A guest that exited during a drain failed its host's reboot

**Found by** a model-run test of other projects' bug reports (reports/01).

**Symptom.** The gate reported the guest as absent in the hypervisor, and the upgrade needed a `resume`.

**Cause.** The baseline predated the drain, so the guest counted as lost in the reboot.

**Fix.** A drained host is checked against that baseline, and gets a new one if it passes. Otherwise the old one stays,
and the gate reports the harm.

**Cost.** One more check and baseline for each drained host.

**Test.** `tests/orchestrator/test_maintenance_exits.py`.

**Rejected.** Excusing every absent guest that has exited would also excuse a hypervisor that loses a guest in a
handoff.
