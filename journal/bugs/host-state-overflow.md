# One tenant's servers made a host's state too large to send

**Found by.** Model-run tests of the tenant API (api/05). 480 exited servers with 2,000 rules each stopped
every rule change on their host.

**Cause.** An exited guest claims nothing, but its rules stayed in the reply. Running guests of 1 MiB could do
the same.

**Fix.** Exited and deleted guests are sent without rules, and exited ones without `user_data`. The
conductor's cache of rules applies only where the database says so; it used to replace any empty list. The
scheduler gives a host at most 200 running servers of one tenant.

**Second fix: several tenants.** That count did not bound a host, and had three more causes behind it.

| Cause | Fix |
|---|---|
| Several tenants, drains and the administrator's `host` could exceed the reply of 64 MiB. | Under the ledger's lock, a host takes 400 guests, and 20,000 with the exited ones. |
| With 400 guests of 2,000 rules, the conductor's one statement exceeded its 2 s every time. | It reads lists of over 100 rules ten at a time, in one snapshot: 2.9 s in all. |
| Each reply then took 1 s to encode and 1 s to decode, on the event loops. | Above 50,000 rules, a reply omits the large ports that this agent has received and applied. Agents of every release keep an unlisted port. |
| A restarted agent that needed over 30 s for its rules would be killed, and so would each next one (by reading). | Without a live predecessor, it starts after 5 s and goes on loading. |

With 200,000 rules installed, a neighbour's change took an agent 0.16 to 0.20 s. All figures are from single runs
on a busy machine.

**Third fix: the upgrade.** Loading those 200,000 rules took 35 s, and a successor had `start_timeout_s`, 30 s. The time is linear, about
70 µs a rule, and mostly libnftables' and the kernel's. The agent now reports progress in its diagnostics, and its node agent restarts that timeout
at each progress, for about 10 minutes in all. A longer timeout in the manifest was rejected: it would also delay the detection of a hang, and
the gate after every reboot. In one lab, a host with 300,000 rules prepared for 44 s and was upgraded. That upgrade paused for 6 s and resumed
by itself, because the old agent missed a ping, probably while it read its rules back.

**Fourth fix: 800,000 rules**, the most that the limits admit. The agent missed 4 pings and was killed about every 150 s. The first guess, the rules' read-back, was
wrong: that blocks for 9 to 12 s, and the watchdog allows 120 s. Each cause below showed in one lab, once the previous one was fixed.

| Cause | Fix |
|---|---|
| Each `ConnectPort` made one step of the load, and 400 starting guests repeat theirs in one iteration of the event loop. All 99 samples of a profile were there. | While rules load, the request only waits. The load then took 343 to 372 s in three labs, without a restart. |
| The conductor's first reply took over 2 s, so a successor started without rules, failed its gate and was restored. | Beside a live predecessor and a conductor, it waits 20 s for that reply. |
| Each commit of the loading successor made its predecessor read all rules back. That one missed its heartbeats, and the upgrade kept pausing. | After a foreign commit, 50,000 rules or more are read in a thread. |

The last lab was upgraded without a pause, after 224 s of preparation. If a conductor answers but sends no state, a successor now prepares for 20 s longer.

**Open.** The first read-back after a load, and one in a switch that closely follows a rule change, are still on the event loop. With 800,000 rules that takes about 10 s,
in which the agent applies nothing and sends no heartbeat. `test_event_loop_runs_while_many_rules_are_read_back` is expected to fail.

**Limits.** After a crash of its agent, such a host applies no change until all rules are loaded again.

**Cost.** One scan of `guests` in each scheduling round, and a count for each placement and reservation. A host
that an earlier release filled beyond the limits keeps its guests. On a host above 50,000 rules, a guest whose
interface an operator takes down gets its port back only with its next change or the agent's restart.

**Tests.** `test_exited_guest_adds_no_rules_or_user_data_to_its_host`, `tests/control/test_tenant_limits.py`, the
tests of successors, requests and threads in `tests/agents/test_rule_fairness.py`, and `tests/node/test_long_preparation.py`.

**Reruns.** api/05 had no verdict in 3 runs on a busier machine, and passed unchanged in a later one.
