# One tenant's servers made a host's state too large to send

**Found by.** Model-run tests of the tenant API (api/05). 480 exited servers with 2,000 rules each stopped
every rule change on their host.

**Cause.** An exited guest claims nothing, but its rules stayed in the reply. Running guests of 1 MiB could do
the same.

**Fix.** Exited and deleted guests are sent without rules, and exited ones without `user_data`. The
conductor's cache of rules applies only where the database says so; it used to replace any empty list. The
scheduler gives a host at most 200 running servers of one tenant.

**Limits.** That count is read without the ledger's lock, and drains and the administrator's `host` ignore it.
Several tenants together can still exceed the reply: `test_several_tenants_cannot_fill_the_state_of_a_host` is
expected to fail. That needs a host's rules as a placement resource, or replies with only the changes.

**Cost.** One scan of `guests` in each scheduling round.

**Test.** `test_exited_guest_adds_no_rules_or_user_data_to_its_host` and
`test_one_tenant_cannot_fill_the_state_of_a_host` in `tests/control/`.

**Reruns.** api/05 had no verdict in 3 runs, because the busy machine did not start 40 guests in 30 s. Side by
side, the old and the new code took 47 s each for 160. A copy that allows its set-up 180 s passes.
