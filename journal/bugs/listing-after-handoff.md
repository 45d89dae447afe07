# A hypervisor that had handed off its guests could list none

**Found by** reading, in a model-run test of the guests. The compute agent reports a guest that a listing omits as exited, which is final.

**Cause.** The release closes the registered connections. One that was accepted in the same iteration of the event loop stays open, and its request created
an empty runtime. The window lasts until the node agent kills the process. It was shown only with a patched build that holds it open.

**Fix.** A released hypervisor closes the connection instead of answering, and the caller asks the successor. It costs nothing.

**Test.** `test_hypervisor_that_has_handed_off_its_guests_gives_no_listing`.
