# A restore of the journal uncordoned a host without its gate

**Found by** the orchestrator's seeded model test, once it asserted that no host is uncordoned without its gate (seeds 1,
27 and 50), and by reading.

**Symptom.** A host that had failed its gate, or was still rebooting, took new guests after a restore.

**Cause.** Recovery removed each lost cordon unchecked. It adopted a rebooting host's maintenance without its actions, so
a rollback, `host defer` or `host postpone-reboot` took the host for unchanged.

**Fix.** A lost cordon is removed only after the driver's checks; otherwise the host is reported and cordoned as after a
failed update. An adopted host that is drained is restored by a rollback, and must pass the checks to be withdrawn.

**Cost.** Up to 5 s for each failing host. A drained host that had not rebooted yet may get a needless reboot in the rollback.

**Tests.** `tests/orchestrator/test_random_histories.py`, and
`test_host_that_fails_its_checks_stays_cordoned_after_a_restore`. About 200 seeds ran once, with one and with two kernels.
