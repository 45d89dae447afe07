# `host remove` released the volume of a guest on the other host

**Found by.** A model-run test of the orchestrator (orchestrator/17). Both ends of a migration were cut off,
and only the source was declared powered off. A new server got the volume while the guest ran on the
destination.

**Cause.** Removing the destination counted as its confirmation that it had no guest, and giving up the source
assumed an abort.

**Fix.** An abort that the source cannot confirm, because it was given up or has lost the guest, finishes only
when the destination reports or is declared powered off. Until then `host remove` lists the guest for both.
The table's columns are frozen, so both facts are notes in `detail`.

**Rejected.** Leaving `destination_finished` false at every removal needs no note, but an older conductor
would then never finish an ordinary abort.

**Cost.** The source's volume and claim stay until the second `--powered-off`. That includes a guest that
exits or is deleted during its copy to a destination that then stays away.

**Test.** `tests/control/test_unfinished_migrations.py`, in both orders.

**Reruns.** orchestrator/17 passes.
