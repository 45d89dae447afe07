# The orchestrator's tests under stalls

A virtual machine's host can stop one CPU for several hundred ms. A test that this breaks fails in about one run of
a hundred, so repetition alone does not find it. This entry covers the untimed tests without a lab in
`tests/{orchestrator,server,rpc,dashboard,checker,cli,security,compat,protocol,formats,docs}`.

## Method

The tests that use real time were read, and ran on 4 shared CPUs with 2 to 12 workers and two kinds of stall:

- **Freezes.** The run had a freezer cgroup of its own. For about a third of the time, a controller froze all of it, half
  of its running threads, or a third of its processes, each time for 50 ms up to a maximum of 0.5 to 1.2 s.
- **Injected stalls.** A pytest plugin slept for 0.27 to 0.9 s before a random callback of the event loop, at most once in 1.5 s.
  These reach the narrow windows that freezes miss: 106 freezes of up to 1.2 s in 774 tests failed none.

## Causes

| Tests | Cause | Fix | Failures before | After |
|---|---|---|---|---|
| Dashboard tests that upgrade a node | Their fleet switches by real handoffs, which are abandoned after 80 ms | None checks a pause, so this fleet's handoffs have 20 s | 5 of 5 with a forced delay of 0.3 s; none by random freezes | 0 of 5 |
| `test_request_before_a_pipelined_one_learns_of_the_disconnect` | **A product bug.** uvicorn tells only the latest request about a lost connection. An earlier one's stream wrote to the closed transport, and ended with an exception | `HttpServer` drops those chunks. A new test forces the order | 9 of 150, with stalls of 50 ms | 0 of 150 |
| `test_client`, `test_progress`, `test_peer`, `test_http_server`, `test_upload_body`, `test_link` | Timeouts of 0.2 to 5 s expired while the other end, in the same event loop, was stalled too | The fixture `stall_free_clock`; the numbers are unchanged | 14 of 1,160, injected | 0 of 1,180, and 0 of 330 in its final form |
| `test_progress` on uvloop | The same, on a clock that a test cannot replace | The timeout and the transfer are both four times as long | 2 of 10, freezes | 0 of 32, injected |
| `test_finished_upgrade_shows_its_time_and_no_later_outage` | It expected a duration below 10 s, which included the browser's start | The browser starts first, and two digits match | 1 of 2 | 0 of 8 |
| `test_operator_labels_selects_and_rolls_back_hosts` | One expectation of 30 s spans a whole upgrade | The browser's timeout is 120 s | 1 of 2, overloaded | 0 of 4 |
| `test_failed_connection_is_no_pass` | `timeout_s=2` included loading certificates | The default of 10 s | 1 of 3 cases, overloaded | 0 of 30 |

These were found by reading, and never failed here:

| Test | Cause | Fix |
|---|---|---|
| `test_escaping`, `test_bundle` | Hypothesis's deadline of 200 ms; the first also drew new examples in each run | One profile in `tests/conftest.py` |
| `test_signals` | Prometheus's port was chosen in the ephemeral range, and bound later | `find_free_port` |
| `test_no_append_of_the_old_leader_lands_after_a_takeover` | It gave the first append 0.1 s | It waits for 11 entries |
| `test_takeover_needs_no_new_connection_and_no_old_entry` | Its own UPDATE could need a new connection, after it had forbidden them | It opens them first |
| `test_arrival_time_does_not_include_the_readers_delay` | It gave the kernel 0.1 s to enable timestamps | It waits for the first one |
| `test_boost_ends_while_the_event_loop_is_blocked` | A stall may count as the thread's CPU time, but as one tick of the limit's timer | A step counts for at most 1 ms |
| `test_expected_finish_follows_the_measured_hosts` | The remaining time shrank while the test polled | It counts from the resume |
| `test_finalize_repeats_the_preflight` | It needs a minute of CPU time, and took 371 of its 600 s when overloaded | 1,800 s |

## What went wrong with the clock

Its first form woke every 5 ms, and counted up to 10 ms of each iteration. One run of it met an unrelated overload (a load
average of 380), and 13 of 926 tests failed. Eleven reached that run's timeout of 60 s, since each wake-up cost a whole
scheduling delay. In one, the client gave up early, probably because its many busy iterations added up to 1 s. An idle
iteration now counts for up to 50 ms, and a busy one for 2 ms. That overload was not repeated.

## Other runs

| Run | Result |
|---|---|
| Dashboard, before the fixes, freezes of up to 0.5 s, overloaded | 3 of 43 failed: the duration above, and two under "Left alone" |
| Dashboard, after: freezes of up to 0.5 s, of up to 1 s, and injected stalls of up to 1.2 s | 0 of 43, 0 of 129, 0 of 86 |
| rpc, server, compat and security, before: three runs with freezes | 0 of 308, 0 of 774, and 5 of 920 in the files with short timeouts |
| The files with short timeouts, before, injected stalls, partly at the load of 380 | 7 of 709; a worker's internal error then ended the run |
| rpc, server, compat and security, after, injected stalls | 0 of 1,470 |
| All but `tests/orchestrator`, after, twice, shuffled, freezes of up to 0.7 s | 0 of 1,628 |
| Shuffled among a tenth of the other directories' tests | 1 of 1,115, which needs the Git history that the copy lacked |
| The simulator's tests with `PYTHONHASHSEED` 11, 7 and 4242, the last in Auckland and 10 days ahead | No failure. The shifted clock failed one checker test that compares it with the kernel's |
| The six property tests with 4,000 to 40,000 random examples each | No counterexample. Fixed examples still depend on which modules a worker has imported |

## Left alone

- The product's own limits: a lease of 3 s, a database operation of 2 s, a lock wait of 1 s and a handshake of 5 s. The tests
  on PostgreSQL have about 1 s of margin at the least, and none failed.
- With 14 workers and two labs on 4 CPUs, a node agent once needed over 30 s to start, and the servers of the test at 4,000 hosts once
  kept losing their lease. At the load of 380, `test_large_frame_is_written_in_chunks_until_a_write_fails` once lost its connection.
- That dashboard test's limit of 1 s of CPU time for a refresh. It measured 0.23 s.
