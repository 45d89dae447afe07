# An independent check of the fixes since 0.1.0

A model that wrote none of the fixes matched each known fault to its test, read the diff of every existing
test, scenario and checker rule, and tried variations as an operator. The machine had 32 shared cores and
a load average of 20 to 30. The OpenStack, QEMU and database tests were not run.

## Tests that were missing

| Case | Finding | Now |
|---|---|---|
| A failing conductor's rollback, the rollback gate, manual commands in a pause, a failed `rollback`, a superseded leader, returning nodes | Their 30 tests had been overwritten by a new module of the same name. Found by comparing every test name in the history with those in the tree | `tests/orchestrator/test_remedies.py`, which passes unchanged |
| The database does not start after a control node's reboot | Tested only for the database agent's `release` command | `tests/lab/test_control_reboots.py` |
| A remedy suggests an ended rollback | No test | `tests/orchestrator/test_parts.py` |
| Autovacuum blocks `finalize` | Tested only for the expand step | `tests/control/test_contract.py` |

## The same cases on 0.1.0

| Case | Result on 0.1.0 |
|---|---|
| Distant clients during drains | The first drain fails 3 times: "a connection of port 7000 stays in state FIN_WAIT1" |
| Node agent and hypervisor killed together | All 4 guests of the host exit (G1) |
| 7,000 requests/s for one tenant | The lab boots and is ready |
| 1,000 connections for each guest | The lab boots, and times out because no guest answers |
| 2,001 rules | Refused already, at 1,000; only the limit differs |
| A contract that fails after its commit (simulated) | The remedy says "or run `hitless rollback`" |
| No server starts after its node's reboot | All three control nodes are rebooted |

## Faults that the variations found

| Variation | Result | Fix |
|---|---|---|
| A trigger, instead of a view, reads the column that the contract drops | `finalize` succeeded, and a create then got 500 | Each schema step compares the columns before and after it with the triggers' sources |
| HAProxy, instead of the database, does not start after a reboot | A second control node was rebooted | `daemon_urls` |
| The server does not start | All three were rebooted, and no command worked | `daemon_urls` |
| The journal is lost after rollback has ended | The remedy suggested `rollback` | It depends on `can_roll_back` |

A trial write in the commit's transaction was the other option for triggers. It would run one branch of one
event, and have the trigger's side effects. The search of the source can refuse a function that only mentions
the name, which costs a pause. It misses a function that the trigger's function calls.

The driver cannot derive `daemon_urls`: the registry has no public address, and a server's name is not its node's.

These did no harm: eight kills of node agent and hypervisor on three hosts, 0 to 2 s apart; the same kill on
all hosts during each of three drains; deleting the policy rules, routes and flow rules of all five nodes; a
materialized view on the dropped column.

## Checks that had become weaker

| Change | Decision |
|---|---|
| A killed PostgreSQL or database agent allowed a write outage of 10 s instead of 5 s | Restored. Four kills, two of them with the restart delayed by 8 s, gave 2.1 s at most |
| Without a final database sample, the checks of cordons, reservations and old columns were skipped | Such a run is `invalid` |
| A service that a fault had started at any earlier time could restart while there was no quorum | Only within 40 s of its start. The exemption itself stays: such a service cannot register, and no step is repeated |
| The chaos scenarios allow `precondition_failed` | Kept. It holds only during `fill_disk` on that node, where `step_failed` was allowed already |
| G2 measures the memfd's allocation instead of the process's resident size | Kept. It no longer counts pages outside the guest's RAM, and a size of 0 is now a violation |
| Time limits are suspended until restarted members have caught up | Kept. It is the stated promise, and the limit after it fell from 25 to 10 s |

The other edits rename, move or tighten. The tests of Patroni's fence and failure detector went with their code.

## Two reports that did not recur

- **"Cannot find device" in `test_released_hypervisor.py`.** It passed 6 of 6. For 14 minutes of the history all test
  hosts had one name, by which a test finds and kills its guests. With one name it failed 9 of 9, in three
  overlapping series, each time with that message.
- **Probe gaps and an S1 finding after reverting a host and adding an old one in the hold.** Six runs of five orders
  passed, among them a rollback and a host that is added at the commit. The lab had not probed reverted hosts,
  which was fixed earlier. The S1 finding was not reproduced, so its cause is not known.

## Not fixed

- **TCP to ephemeral ports.** After all rules were removed, an open connection to port 20000 was blocked, and one to port
  40000 still delivered data 5 s later. The rule is in the frozen layouts. Tracking outbound connections would drop
  those that are idle since before the upgrade. An untried option for a new layout: record a port when the guest sends
  SYN+ACK from it, delete it at a SYN, and admit recorded ports only by a rule. That set must migrate. [Fixed since](../design/reply-filter.md).
- **Idle connections to HAProxy.** 8,050 connections that sent nothing excluded a new client for the 18 s of the trial.
  With 8,000 keep-alive connections that had got 401, it waited 18 s. In HAProxy 2.6 the timeout of a handshake is
  `timeout client`, which cannot be shorter. It was [fixed afterwards](../design/listener-limits.md#decisions) by a reserve for other sources.
