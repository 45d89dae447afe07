# One tenant's rule updates blocked every report of a host

**Found by** a model-run test, `cloud2/01`. No release has it.

**How it showed.** A tenant repeated `PUT /v1/servers/ID/rules` while that server's guest exited. Until the updates ended,
it read `running`, and another tenant's new server on that host read `starting`.

**Cause.** The [check for delayed reports](delayed-report-ends-guest.md) took the row's `xmin` for the identity of a
placement, but every write changes it. Each attempt was refused, and an agent sends one report at a time.

**Fix.** The check compares the guest's host, state and migration, and the revision of its route. Each placement, release
and adoption writes the route in its own transaction, and each migration before it finishes. So the revision also tells two
placements on one host apart, at every cap. Rules, options and dirty rates change none of the four.

**Rejected.**

- The guest's columns alone. A second placement on the same host repeats them.
- A counter of placements. It needs a column, and so would not help below that cap.

**Cost.** One index lookup in each of the two reads. No format changes.

**Tests.** `test_rule_updates_do_not_block_the_report_of_an_exit` and
`test_exit_is_repeated_after_a_concurrent_change_of_its_route`.
