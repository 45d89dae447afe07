# A job failed because its host was rebooting, and its cordon outlived the failure

**Found by** the orchestrator's seeded model test (seed 137), in the simulator.

**Symptom.** After a takeover, a successful reboot was recorded as failed. A later upgrade or rollback cleared that
failure, and left the host cordoned without a blocker.

**Cause.** The new leader staged the bundle before it waited for the reboot. Only a job removed the cordon `failed`.

**Fix.** A pending reboot is adopted first. A maintenance that passes its gate also removes that cordon.

**Cost.** None.

**Test.** `tests/orchestrator/test_maintenance_exits.py`.
