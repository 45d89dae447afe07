# What `make test` does not cover (open)

**Found by** a model's reading of the Makefile and the journal (K36).

- It runs 5 of the 18 scenarios in `scenarios/database`; `make chaos` runs all. No more were added, because the machine was too
  loaded to show that another one passes reliably.
- The QEMU tests run in `make test-qemu`, except the short test of aborted migrations.
- The tests on real OpenStack run only in `make test-openstack`. Three that `70592f6` deleted remain on the mock only: a failing
  cell, an operator's migration, and a guest that its tenant stopped.

`_promote`'s record of a new voter now has a case, `winner_of_an_election_among_restarted_members_is_adopted`. It passed 3 of 3
runs, and failed without that line.

**Test.** `tests/lab/test_routine_coverage.py`, for the first item only.
