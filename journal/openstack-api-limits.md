# Promises that OpenStack gives the driver no means to keep

**Found by** a model-run review of the known bugs (K33, K34). All are open.

| Promise | Why it cannot be kept |
|---|---|
| A reservation holds until the migration (O5) | Nova's scheduler makes its own claim, and has no way to adopt one. Keeping both needs the capacity twice. Microversion 2.68 has removed `force`. A lost race aborts the migration before any copy |
| A superseded leader has no effect (O1) | Nova's writes take no precondition. The driver confirms its epoch before a request, but cannot recall one. A late cordon now shows as the cordon `nova` |
| Rollback until the contract (O3) | Computes need new conductors, and Nova refuses to start a service that is older than all others of its kind |
| Pauses of at most 200 ms (G4, G7) | The downtime is an option of each nova-compute and a target for QEMU. The API neither sets nor reports it |
| Reboots of 400 hosts within 8 h at a limit of 12 | Copies and reboots alone are forecast at 5.6 h. `plan` names the limit that fits |

**Test.** `tests/drivers/test_openstack_known_issues.py` shows the first three. No test shows the
others: the mock has no guest to pause, and the forecast takes its hosts from the 400 computes of
`benchmarks/openstack/scale.py`, which needs a real Nova.
