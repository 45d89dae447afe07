# A restore from before an activation went unnoticed, and erased volumes in use

**Found by** model-run tests, `history/03`, `followup/01` and `followup/02`.

**How it showed.** The three control disks were restored from snapshots of release 4 while the agents ran at cap 5. No
recovery started. A new server got the address of another tenant's running guest, and attached volumes were deleted with
204. The recovery that `resume` started later did not hold them, and other hosts erased them.

**Cause.** A physical restore of all control nodes shows only in the revisions of the agents' watches. An agent ignores a
version state with a lower epoch, so it kept sending version 5, which the conductors could not read. Second, a recovery
held only volumes that were not deleted.

**Fix.**

- A network node's heartbeat whose `known_epoch` exceeds the database's starts the recovery, at most once a minute for each
  conductor process. Heartbeats are the same in every release. A host's epoch is not trusted, like its revision.
- A recovery holds deleted volumes too, and withdraws their erasures. A reported guest takes its deleted volume to
  `hitless:unlisted`.
- No erasure is assigned while every network node is unreachable, since a restore could not have shown.
- The API serves until the first network node reaches a conductor, and retried creates arrive just then. So control
  services that start while no network node is reachable skip a sixteenth to an eighth of the addresses. Refusing those
  creates instead would lengthen the outage of every power cycle.

**Cost.** Addresses jump after a restart of all control nodes. Erasures wait for a reachable network node, and after a restore for every host's report. No format changes.

**Left.** An agent's first requests on a new connection can precede the recovery, in a version that the conductor refuses.
It repeats them. `history/03` counts those, 6 instead of 1,215, and so still fails. A restore does not show if every network agent has restarted
too. The restored conductors detect it, so a snapshot with the code of 0.3.0 does not.

**Tests.** `test_restore_from_before_an_activation_shows_in_a_members_epoch`,
`test_services_that_start_before_a_restore_could_show_skip_addresses_once`,
`test_volume_that_is_deleted_before_a_restore_shows_stays_with_its_guest` and
`test_no_volume_is_erased_while_no_network_node_could_reveal_a_restore`.
