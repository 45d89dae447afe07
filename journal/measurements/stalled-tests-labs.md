# Labs and timed tests under stalls

All runs had 8 CPUs of a busy machine of 32, whose host stole 0.1 CPUs on average. The stalls are injected: every so often, a cgroup freezer stopped
those of the tests' threads that had last run on one random CPU. That stops no timer or interrupt, so it only approximates a stolen CPU.

## Runs

| Tests | Workers | Stalls | Failed |
|---|---|---|---|
| Timed, without labs | 6 | None | 0 of 634 |
| The same, mostly serial | 6 | 100 to 400 ms, 1 s apart | 1 of 634 |
| The same, beside two or three labs | 2 | 50 to 300 ms, 0.15 s apart | 7 of 634 |
| `tests/migration`, beside three timed labs, at a load average of 280 | 3 | None | 5 of the first 140. Stopped, and their output is lost. |
| `tests/migration`, at a load average of 450 | 4 | None | 3 of the first 348. Stopped, and their output is lost. |
| `tests/migration` | 6 | None | 0 of 380 |
| Untimed labs | 4 | 150 to 400 ms, 2 s apart | 0 of 109 |
| `test_isolated_control_node` | 1 | 200 to 600 ms, 0.4 s apart | 0 of 8 |
| `test_full_queues_of_a_reuse_port_group_move`, beside two timed labs | 1 | None | 1 of 25 |
| Timed labs, beside other tests | 2 | None | 1 of 33 |
| Timed labs | 3 | Meant to be 20 to 60 ms | 3 of the first 7, with late pings. Stopped: the labs starved the injector, whose cycles took up to 7.6 s. |
| Timed labs, beside other tests | 2 | None | 1 of 33 |
| `test_operation_that_the_released_daemons_paused_is_taken_over`, after its fix | 1 | None | 0 of 4 |

## Races in the tests

| Test | Failures | Cause | Fix |
|---|---|---|---|
| `test_host_that_loses_packets_is_retried_without_a_pause` | 1 | Its partition starts an `nft` process when the switch starts, and the switch and its gate take 40 to 80 ms. The gate passed first. | A stop of the host's storage agent delays that switch by 1 s |
| `test_straggler_pauses_the_upgrade_until_it_returns` | 0 | Its fault preceded the switch that it must block by 50 ms | The same, for the host before it |
| `test_operation_that_the_released_daemons_paused_is_taken_over` | 1 | After the database's failover one status had a version and the next had none, as a new leader's first does | Each reader waits for one |
| `test_switchover_waits_for_a_half_open_connection` | 1 | The switchover waits for 1 s, and the test looked after 0.5 s and a scan of `/proc` | It requires a running guest only within that second |
| `test_change_on_a_host_with_40000_rules_…` | 1 | 5,049 of 7,454 replies did not match, as after one reply later than the probe's 5 s. In 12 more runs with stalls the latest took 2.1 s, and without them 0.2 s. The delay's cause is unproven. | A probe of this test has 30 s, and the message shows the first mismatches |
| `test_half_open_connection_of_an_offline_client_moves` | 0 | The SYN-ACK had 30 ms to pass before the client went offline | The link goes offline at that packet |
| `test_each_broken_promise_is_reported` | 0 | Its stop of a guest raced the handoff | The stops begin with the soak before it |
| Five others with sleeps or timeouts of 50 to 500 ms | 0 | By reading | The real condition, or a virtual clock |

## Limits of the product

Six failures were switchovers that the source abandoned after its 350 ms: five with the densest stalls, and the reuse-port group beside two labs.
Without stalls, a switchover's transfer took 20 ms at the median and at most 145 ms (174 samples). That group's took 45 ms at the median of 80 beside the labs, and
over 130 ms in five; the slow step was not found. With the densest stalls, one throttled guest also did not converge; without stalls it did in 14 of 14 runs.

These tests are unchanged. A handoff has 80 ms, so a stall in the wrong place fails any test that makes one. Only the
[schedule](../design/test-schedule.md#a-shortage-of-cpu-time) lowers that risk.

The earlier failures of `test_guide`, `test_hollow_hosts` and `test_isolated_control_node` did not recur.
