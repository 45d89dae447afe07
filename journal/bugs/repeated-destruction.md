# A departed guest's second destruction deleted a new guest's interface

**Found by** a model-run test, `followup/06`: a new server was `running` without an interface.

**Cause.** A restarted compute agent repeats `AdvanceMigration(completed)`. That request found the departed guest, waited 20 ms, and then began its destruction, although the first one had ended meanwhile.
The closed descriptors' numbers belonged to a new guest by then.

**Fix.** `begin_destruction` does nothing for a guest that has left the table; two of its callers checked that, and the third did not. `Guest.close` also replaces the numbers by -1, so any other late use fails.

**Cost.** None.

**Test.** `test_departed_guest_is_destroyed_once`.
