# A guest that died on the destination before it resumed stayed `running`

**Found by** a model-run test of the guests (guests/13).

**Cause.** An exit changed only the state `running`, and the guest was still `incoming`.

**Fix.** `GuestTable.record_exit` runs at the exit and whenever a guest becomes `running`. A new guest that exits at once now also has its
memory and volume released. It costs nothing.

**Test.** `test_guest_that_dies_on_the_destination_before_it_resumes_is_reported_as_exited`. guests/13 passes.
