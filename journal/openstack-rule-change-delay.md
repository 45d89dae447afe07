# A restart of ovn-controller delays a rule change by over 5 s

**Found by** a model-run test of the OpenStack driver, as a lead (4.87 s in its one run). It is open.

**Symptom.** A security group rule that is deleted as ovn-controller restarts keeps admitting connections (G8).

**Cause.** The new ovn-controller installs no flow during `ovn-ofctrl-wait-before-clear`, which is `ovn_flow_wait_s`.

| Option | Verdict |
|---|---|
| A shorter wait | Rejected as the default: a controller that has not loaded the southbound database by then clears its flows, and every guest of the host loses packets. The site file can set it |
| Delay rule changes in HAProxy | Rejected: the request's path names no host, so each host's restart would delay the whole cloud's changes, and the old rule would apply for just as long |

**Test.** `tests/openstack/test_known_issues.py`.
