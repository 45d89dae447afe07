# A deleted server kept serving while its migration could not finish

**Found by.** Model-run tests of the API, the guests and the network (api/11, guests/04, network/03), with a
dead destination or network node.

**Cause.** The desired state hid a deletion until the migration had finished.

**Fix.** The guest and its port are marked deleted in every phase. The compute agent deletes first and then
follows the migration to its end, which still releases the claim and the volume. A deleted guest's switched
migration waits for no network node. An older compute agent ignores the mark, but its host's network agent
closes the port.

**Test.** `tests/control/test_unfinished_migrations.py`. `test_deletion_follows_the_end_of_a_migration`
asserted the hidden state, and now expects `deleted`.

**Reruns.** api/11, guests/04 and network/03 pass.
