# A restarted node agent reported a starting process as serving

**Found by.** a model-run test of the clients and connectors

**How it showed.** The node was uncordoned before it listened, and the next one was stopped.

**Cause.** Every adopted process without a Hello counted as serving.

**Fix.** A marker file exists while such a process starts or stops, and a marked process is replaced. Repeating
`readiness_command` instead would kill a healthy process during an outage of what it depends on.

**Test.** `tests/node/test_unready_processes.py`.

**Rerun.** The script that showed the bug passes.
