# A guest that started during `install` was never drained

**Found by** a model-run test, `libvirt/08`.

**How it showed.** The reboot was rightly refused, but each `resume` only repeated that refusal.

**Cause.** A node skips its drain once an action has succeeded. Plain libvirt has no scheduler that a cordon could stop.

**Fix.** If a reboot is refused and the host has guests, it is drained again, and the reboot is repeated. A check before every reboot was rejected: `list` may fail for
some seconds after an install, which the reboot's own check waits out.

**Cost.** That drain starts only after the 25 s for which the reboot is retried. A restore still reports the refusal instead.

**Test.** `test_guest_that_starts_during_the_install_is_drained`.
