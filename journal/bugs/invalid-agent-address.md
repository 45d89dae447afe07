# A typo in the inventory ended every server

**Found by** a model-run test of the connectors (connectors/20).

**Symptom.** An address with a doubled dot was registered, and each leader exited with `UnicodeError`.

**Cause.** `split_address` accepted any host and port, and the resolver's error is no `OSError`.

**Fix.** It validates both, so the inventory is refused. An address that is already in the driver's state still loads,
and its node is unreachable.

**Cost.** None.

**Test.** `tests/rpc/test_addresses.py`.
