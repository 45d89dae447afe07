# After lost commits, a reboot killed guests that the database did not place on the host

**Found by** a model-run test of the record of requests (record3/01, record3/02). A forced election lost a drain, the upgrade went on,
and it rebooted that drain's destination.

**Cause.** `prepare_reboot` trusted the table `guests`. A new compute agent reports unlisted guests only some seconds after the recovery
begins, and one of 0.2.0 never does.

**Fix.** Every release's hypervisor stores each guest's pidfd with the node agent. The driver asks the node agent for those that still
run, and any but a probe guest blocks the reboot. This needs no answer from the hypervisor, whose released versions have no such query.

**Cost.** One query before each reboot of a host. A host that was removed as powered off, and returns with its guests, is not rebooted until
they have ended. A node agent older than 0.2.1 refuses the query, and is not protected. `host drain` does not ask.

**Tests.** `tests/control/test_running_guests.py` and `tests/node/test_stored_processes.py`.
