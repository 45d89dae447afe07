# The independent check of the canary analysis

A model that had written none of the project designed eleven defects from promise O6 and the user docs, before it read
`analysis.md`, `probes.md` or the catalogue. Three duplicated the catalogue (a conductor that misses changes, lost full-size
packets, a filter that fails open), and were replaced after it had read those pages: they are marked †.
It never read the probes' or the analysis' code. [canary-check.toml](canary-check.toml) has the defects.

## Method

Each run was `lab up` with 3 control nodes, 3 network nodes, 5 hosts in two classes and 30 guests, then
`hitless apply --to 2 --soak 60s`. Two or more labs shared 8 CPUs, which were mostly saturated. A separate tenant client used the
affected feature from 8 s before the upgrade, and `lab inventory` gave the releases in the process table. The lab's
checker and load did not run. A run ended 20 s after a pause, or 8 s after a second node of the role and class had the defect.
Detection is the time from the client's first failure to the pause, within about 2 s.

The client saw no failure before any upgrade, except the first 3,000-byte ping to each guest, probably to path MTU discovery.

## First runs: 3 of 11 were stopped as O6 requires

| Defect | Harm that the client saw | Reached | Result |
|---|---|---|---|
| `api_fails_rule_changes` | 50 `PUT`s got 500 | 1 of 3 | Stopped in 17 s, restored |
| `api_caches_servers` (3 s) | 36 stale reads | 1 of 3 | Stopped in 13 s, restored |
| `api_loses_labels_after_activation` | 73 acknowledged labels lost | Activation | Stopped in 15 s; the harm ended, and `rollback` succeeded |
| `compute_agent_kills_old_guests_later` (one each 20 s) | 8 guests died | 1 of each class | **Not restored.** Only the check after the soak paused, after 51 s. Both canaries killed another guest in the pause |
| `hypervisor_freezes_guests` (400 ms each 5 s) | 32 echoes over 250 ms | 2 of a class | **Missed.** At most a fifth of the intervals are worse |
| `gateway_drops_guest_to_guest` † | All traffic between guests, in the end | 3 of 3 | **Missed** |
| `host_drops_fragments_on_one_class` † | 115 large pings lost | 2 of 2 | **Missed** |
| `conductor_truncates_port_ranges_later` † | 7 new guests unreachable | 3 of 3 | **Missed** |
| `scheduler_ignores_groups` | 26 groups shared a host | 3 of 3 | **Missed** |
| `storage_agent_fails_large_volumes` (3 GB) | 25 guests did not boot | 2 of a class | **Missed** |
| `schema_rejects_long_labels` (over 63 characters) | 1,061 `PATCH`es got 500 | 3 of 3 | **Missed** by two soaks. The backfill failed on the client's row after 132 s |

Six misses are of one kind: the probes used one value of each feature, or did not use the feature, and real tenants' failures
were no evidence. The catalogue's defects mostly hit every request or packet with some probability, so it could not show this.

## After the fixes

On `adb25d3`, the eight were run again. So were four new defects (‡), written before the fixes and not shown to their author.
In every stopped run the process table showed no node on release 2 by the time of the pause, and the client saw no new harm in the last 8 s.

| Defect | Reached | Result | Metric |
|---|---|---|---|
| `compute_agent_kills_old_guests_later` | 1 of each class | Stopped in 5 s; 2 guests died | `guest.losses` |
| `hypervisor_freezes_guests` | 1 of each class | Stopped in 30 s | `packets.stalls` |
| `gateway_drops_guest_to_guest` | 1 of 3 | Stopped in 34 s | `peers.network_loss` |
| `host_drops_fragments_on_one_class` | 1 of 2 | Stopped in 14 s | `fragments.host_loss` |
| `conductor_truncates_port_ranges_later` | 1 of 3 | Stopped in 6 s | `conductor.errors` |
| `scheduler_ignores_groups` | 1 of 3 | Stopped in 9 s | `scheduler.violations` |
| `storage_agent_fails_large_volumes` | 1 of each class | Stopped in 39 s | `guest.boot_failures` |
| `schema_rejects_long_labels` | The schema only | Stopped in 25 s; the harm ended | `api.write_errors` |
| `api_fails_non_ascii_names` ‡ | 1 of 3 | Stopped in 13 s | `api.write_errors` |
| `api_ignores_idempotency_keys` ‡ | 1 of 3 | Stopped in 12 s | `api.resource_errors` |
| `conductor_drops_rules_beyond_16` ‡ | 1 of 3 | Stopped in 6 s | `conductor.errors` |
| `api_omits_next_page` ‡ | 3 of 3 | **Missed:** 217 lists ended early | |
| The same, with the probe of `c3bbeb6` | 1 of 3 | Stopped in 14 s | `api.resource_errors` |

The median of these twelve detections is 14 s. The client of the conductor and storage defects waits 6 s for a new guest, so their harm
began that much earlier. The three defects that the first runs stopped were not run again. None of the 24 runs paused before its defect was active.

The eight reruns show only that known defects were fixed. On unseen ones the result went from 3 of 11 to 3 of 4, and those four are all of
control services. A defect in a feature that no probe uses still passes its canary, so O6 holds only for what the probes cover.

## Review of changed tests and checks

| Change | As strict as before? |
|---|---|
| The simulator keys an undo by the kernel that it removes | Yes. A second undo of one release is still reported. The keys differ only where one upgrade replaces another |
| `test_failed_tasks.py` waits for three failures | Stricter: every heartbeat loop must fail |
| `test_broken_cloud.py`: the timing, and an accept rule instead of `flush ruleset` | Yes, the assertions are the same. A flush no longer admits traffic, which `test_audit.py` asserts |
| The tutorial's soak of 5 s | Yes, the expected output is the same |
| `test_control_reboots.py` accepts a second cause | Yes for safety: the kernels and the recovery are asserted as before. Both causes name control-0's address |
| O4 excuses a canary's restoration | At first no. Synthetic histories passed with a revert in an unrelated pause, three nodes reverted in an operator's hold, and a switch to a newer release. Since `760959c` it needs a soak's verdict on that node and an older release; all three are reported, and it has tests |
| `test_qemu.py` waits for kernel forwarding before it kills the hypervisor | No: a kill directly after a migration, while packets are still relayed, is no longer covered. `0868ba4` then added a case that kills at once, which closes the gap |
| `traffic.toml`, `dense.toml` | They are new, but lighter than their targets. `traffic` sends 20,000 small packets a second, a fifth of its first version. In `dense`, pings every 50 ms could pass a pause of 149 ms under the limit of 100 ms; since `6d24835` the limit applies to the longest pause that they could hide. Neither passed reliably at the time of this review |
| `tests/openstack/test_driver.py` was deleted in `70592f6`, whose subject does not say so | No. Six tests ran on real Nova and Placement: aborts, an operator's migration, a refusal for VCPUs, a failing cell, and two of the gate. Three were then ported to the real lab. The failing cell, the operator's migration and the guest that its tenant stopped remain on the mock only |
| The simulator's O5 accepts an early drain; a test's peak is 3, not 2 | Weaker by design. It rejected two mutants that start drains without destinations. It checks only the returning host's memory, not its anti-affinity or who cordoned it. `fcf611d` added the missing test of its rule against two waiting drains |
| `test_monitoring.py` soaks for 5 s, not 600 s | The assertions are as strict, but the pause had to arrive within those 5 s. `b6deba1` raises the soak once the control nodes' canary has soaked |
| Probe guests may remain when a run ends paused (`3dcba49`) | Slightly weaker. It covers any pause, also one in which no canary is observed, and that commit has no test. The limit of 8 on a host remains. Strict: only a pause that needs `resume` |
