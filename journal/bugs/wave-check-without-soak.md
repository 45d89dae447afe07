# With `--soak 0s`, a host that failed its wave's check was not restored

**Found by** a model-run test of the connectors (connectors/24).

**Symptom.** The upgrade paused, and the host stayed in service on the new release.

**Cause.** Harm was recorded only in analyzed upgrades.

**Fix.** The check records harm in every upgrade of the cloud. Without soaks it restores only the hosts that failed. An
outage of the cloud is no harm.

**Cost.** Such an upgrade can journal a record of format version 2.

**Test.** `tests/orchestrator/test_maintenance_exits.py`.
