# Two losses that the recovery does not notice (open)

**Found by** the seeded test of restores, and a model's reading of the code. Both are shown only in the simulator.

**The cloud alone, during an upgrade.** The leader compares only the cloud's version with the journal. A dump from before the expansion has the same version as an
upgrade that has not activated, and a correction allows two versions. The upgrade then goes on without its expansion. A fix needs the driver to report its applied steps.

**An empty journal while every node is silent.** It reads `idle`, and no node changes. It is the state of each new fleet whose servers start before its node agents, which
would otherwise read `paused`. One node with a header ends it.

**Tests.** `test_expansion_that_the_cloud_alone_has_lost_is_repeated`, `test_empty_journal_is_not_idle_while_every_node_is_silent`.

The seeded test of restores includes the cloud alone during a correction. Of 1,168 further seeds, 35 restored the cloud during a correction, and one (2351) met the first bug: release 2.0.1 ran before its expansion.
