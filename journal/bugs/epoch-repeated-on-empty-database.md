# A successor on an empty database reused a stopped leader's epoch

**Found by** a model-run test of the operator's tools (tools3/10).

**Symptom.** When the stopped leader continued, both led. It overwrote the driver's state, and `resume` then repeated an expand step.

**Cause.** An epoch jumped to the Unix time only after a recognized restore. An empty database, or one with an old disk, counted
up to the same number again.

**Fix.** Every election takes at least the Unix time.

**Cost.** Epochs are large and no longer consecutive. After the loss of a database, this depends on clocks that are not far behind.
A server of 0.2.0 that follows on an empty database starts far below such an epoch. In one run the nodes refused it for all
90 s observed. A node agent forgets the epoch when it restarts: in a second run with that remedy, the first command succeeded.

**Test.** `test_epoch_exceeds_any_that_a_lost_database_has_given_out`.

**Reruns.** tools3/10 passes.

**Rejected.** Checking the holder's name at each renewal: the old leader could write the driver's state before its first renewal.
