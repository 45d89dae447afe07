# A tenant's delete keeps a migration to a dead host open (open)

**Found by** a model-run test, `record2/01`.

**How it shows.** A migration's destination loses power during the copy, and the tenant then deletes the guest. The migration stays
open until that host returns or is removed. Both hosts keep the claim, so the source's drain does not end, and it names no cause.

**Cause.** The source's compute agent destroys the guest before it passes the abort on. The hypervisor then reports an absent guest as
`exited`, which the ledger takes for a power loss, after which a source cannot rule out a switch.

**Fix left to try.** The source knows from its decision's files that it has not rebooted, and could confirm the abort. The ledger must
not conclude that from the delete alone: a destination that does run the guest would lose its volume. Not attempted yet.

**Test.** `test_deleted_guest_ends_its_migration_to_an_unreachable_destination`, an expected failure.
