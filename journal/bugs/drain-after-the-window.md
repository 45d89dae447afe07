# A paused upgrade migrated guests and rebooted a host after its window

**Found by** a model-run test, `core/11`.

**Symptom.** A pause halted a drain, and its cause ended after the window. The status said `paused`, while 11 migrations
and a reboot ran.

**Cause.** The pause was replaced by `window_closing`, which halts no drain, since an admitted host fits the window.
After a pause it may not.

**Fix.** A pause that has halted the drains does so until it ends. A halted host without an action is withdrawn once its
change no longer fits, as under a schedule, which also covers a pause that ends just before the window does. A node that
a replaced upgrade has left is resumed only if it fits.

**Cost.** The withdrawn host is drained again in the next window.

**Tests.** `test_drain_that_a_pause_has_halted_does_not_overrun_the_window`.
