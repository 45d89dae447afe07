# An aborted migration left a running server in ERROR

**Found by** a model-run review of the known bugs (K33), and leads of a test of the OpenStack driver.

**Symptom.** The driver reset the state only within 5 s of its own abort, and never for a paused server. An abort before
the copy was accepted, dropped by the compute, and not sent again.

**Cause.** Nova 33 sets ERROR some time after its rollback, and nothing in its API marks the end of that.

**Fix.** The state is reset whoever aborted. Later, any load of the host resets an ERROR whose server's last migration in
the driver's durable state was aborted, and whose last action is that migration. A paused server is reset and paused
again. An abort is repeated every 5 s.

**Cost.** An idle leader repairs a late ERROR only at the next command.

**Test.** `tests/drivers/test_openstack_current_state.py`, on the mock. None of this has run on Nova 33.
