# The cloud's untimed tests under stalls

A race that fails one run in a hundred passes any repetition on an idle machine. The untimed tests of the control plane, the agents,
the drivers, the hypervisor, the database and the lab's tools were therefore read for uses of real time, and run under stalls.
Earlier causes are in [flaky tests](flaky-tests.md).

## Method

- **Stalls.** The run had a cgroup v1 freezer of its own. After random gaps with a mean of 0.5 to 1 s, a quarter, a half or all of its
  threads were frozen for 50 to 500 ms. It had 7 to 16 workers on 4 CPUs, which other labs used at times.
- **Delays.** In most runs a pytest plugin also delayed 6% of the database calls by up to 0.4 s, and 5% of the executors' jobs by up to 0.3 s.
  In some, 20% of all sleeps ended up to 0.3 s late. Late sleeps cost no CPU time, and found the races of the compute agent's tests soonest.
- **Order.** Later runs shuffled the tests, and had other values of `PYTHONHASHSEED`. The five property tests also passed with 4,000 random examples.

The first run, with stalls only and before any change, had 9 failures in 1,764 tests. The last one with stalls and all delays
had only the simulator's three artefacts below, in 1,735. A final run with stalls only had no failure in 1,753.

## A defect of the product

A network node counted a removed peer's last announcement as a healthy peer for 3 s. Cordoned in that time, it withdrew its health
addresses although the removed node had withdrawn too. `test_removed_node_stays_withdrawn_while_its_only_peer_is_cordoned` passed only
because the removal usually preceded the first announcement, 250 ms after the agents' start. It now waits for that announcement, and failed
4 of 4 times. With the announcements of removed nodes forgotten, it failed 0 of 9 times.

## Races in tests

Counts are failures in runs under stalls. Most are too few to be evidence by themselves, so each change rests on its cause.

| Test | Cause | Change | Before | After |
|---|---|---|---|---|
| The four tests of concurrent claims | A stalled holder delays the queue for the ledger's lock beyond 1 s | `long_lock_timeout`. A deadlock still fails after `deadlock_timeout` | 4 of 4 | 0 of 12 |
| Any test with a healthy database | An operation or a barrier exceeded 2 s, twice right after the test had blocked its own event loop to build a bundle | `long_database_timeouts` for the control plane and the drivers. `lock_timeout` stays 1 s, and tests of outages keep every default | 3 tests in 2 runs | 0 in 3 runs |
| `test_node_agent_that_times_out_is_asked_ever_less_often` | Its timeout of 10 ms expired before the request began | The request itself expires the timeout | 1 of 2 | 0 of 3 |
| `test_unlisted_departed_guest_is_deleted` | It polled for the last report, which a periodic report of another type replaced | Only reports of the guest's state count | 4 of 8 | 0 of 12 |
| `test_source_detaches_only_after_the_hypervisor_has_finished` | The scripted hypervisor finished a migration that the agent had not seen yet | It waits for the agent's request | 1 of 8 | 0 of 12 |
| `primary_that_accepts_no_connections_is_replaced` | A new backend has the postmaster's command line until it sets its title | It waits until one process has it | 1 of 4 | 0 of 11 |
| The set-up of the failover cases | The first connection exceeded the 1.5 s that a client lets its caller wait | It waits for the connection | 2 of 27, partly beside the lab below | 0 of 41 |

Found by reading, and never seen to fail:

- Sleeps stood for PostgreSQL's reload, the flush of the first heartbeats, the API's poll of a cordon, a closed connection, and a peer's
  announcement. Each now waits for its condition.
- HAProxy's socket exists before it listens. A late flush could revive a closed member's heartbeat. A gateway's renewal in progress could
  repair the damage that a test expected to see.
- A timeout that a test had shortened for one expected failure also applied to the steps that had to succeed: the agents' convergence
  (0.3 s), a schema file (0.3 and 0.5 s), a probe (1 s), the retries that name a lock's holder (1 to 3 s).
- `asyncio.wait_for` reports a timeout although the reply has arrived during a stall. The check of the kernel's forwarding now uses a socket's own timeout.
- The backfill's model has a virtual clock. The test of a slow host compares medians of 7 samples, after its program has started.

## Moved to the timed tests

These check a limit of the product or of a fault test, and no limit, workload or seed has changed. It is an easier condition, not a fix.

- The hypervisor's tests with a real handoff, which has 80 ms. One of them failed in the first run.
- The repairs and the volume's recovery that must take under 2 s.
- Three failover cases that fail if a planned interruption of commits reaches the detector's 2 s. `one_member_raises_max_connections` had
  an unexpected clone in 1 of 14 runs. Its logs were not kept. By reading, both standbys restart at once, and an election follows if they take 2 s.

## Left alone

- Five failures were artefacts of the method. Freezing one of two guests skews their CPU shares, whereas a stolen CPU stops both. A delay
  before a connection's acquisition lets two of six concurrent reads share it. And the late sleeps reached the virtual clock of
  three simulator tests, which passed without them with the same hash seed and with another.
- Beside a lab with real-time threads on the same CPUs, 9 failover cases failed in a row, since their agents got almost no CPU time. That run was stopped.
- Margins of 1 s or more, such as the members' timeout of 2.5 s in `test_host_connections.py`, held in every run.
- The timeouts of `tests/database` and `tests/failover` are their subject, and are unchanged.
