# After a migration, a guest could not reopen its listener for 60 s

**Found by** a model-run test of live migration (core/09): `bind` failed with `EADDRINUSE`.

**Cause.** A closed connection was restored without the `SO_REUSEADDR` that it had inherited, and its TIME_WAIT socket copied that.

**Fix.** A connection without a descriptor gets `SO_REUSEADDR` and `SO_REUSEPORT`, since its own options cannot be read. Every connection gets these two before its
peer's FIN is injected.

**Cost.** A `bind` with `SO_REUSEADDR` can succeed where the original would have refused it.

**Test.** `test_closed_connection_does_not_keep_the_port_of_its_listener`. core/09 passes.
