# A removed destination that returned kept its incoming copies

**Found by** a model-run test of the core (core3/03). The copies kept their memory and attachments, and a QEMU host failed its gate.

**Cause.** A migration finishes without a destination that is removed, so that host never saw `aborted`, and absence deletes nothing.

**Fix.** A compute agent asks about each unlisted incoming copy every 5 s, inside an existing report, and deletes it once a conductor answers
that this migration has finished as aborted. An older conductor only acknowledges.

**Rejected.** Deleting every unlisted copy: after lost commits, its source may be about to switch to it.

**Limits.** For the copy of a migration that lost commits held, see [lost-migration-in-progress.md](lost-migration-in-progress.md). A removed source
keeps the interface of a departed guest.

**Tests.** `test_returned_destination_learns_that_its_copy_is_aborted` in `tests/control/test_unfinished_migrations.py`, and
`test_unlisted_copy_is_discarded_once_the_conductor_calls_it_aborted` in `tests/agents/test_compute.py`.
