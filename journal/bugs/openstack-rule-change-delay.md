# A restart of ovn-controller delays a rule change by over 5 s

**Found by** a model-run test of the OpenStack driver, as a lead (4.87 s in its one run). It is open.

**Symptom.** A security group rule that is deleted as ovn-controller restarts keeps admitting connections (G8).

**Cause.** The new ovn-controller installs no flow during `ovn-ofctrl-wait-before-clear`, which is `ovn_flow_wait_s`.

| Option | Verdict |
|---|---|
| A shorter wait | Rejected as the default: a controller that has not loaded the southbound database by then clears its flows, and every guest of the host loses packets. The site file can set it |
| End the wait as soon as the controller has all of its data | Not possible from outside before OVN 25.09. The controller knows that from the sequence numbers of its monitor conditions, which no `ovn-appctl` command reports. An idle controller may only be waiting for a slow southbound server, and a count of flows differs between versions |
| Delay rule changes in HAProxy | Rejected: the request's path names no host, so each host's restart would delay the whole cloud's changes, and the old rule would apply for just as long |

**Why the product cannot fix it.** One process programs a host's flows, and it must stop to be replaced. Until its
successor has loaded the database, the host can keep the old rules or have none, so G8 or G5 breaks whenever that takes
over 5 s. OVN 25.09 removes the fixed part of the wait: it ignores the option, and installs its flows once the last
monitored update has arrived (its `NEWS`, and the commits 358b1dd53 and 98822b90a). The lab has 25.03, so that is
not measured.

**Test.** `tests/openstack/test_known_issues.py`.
