# A blocked reboot paused after 41 s, not 30 s

**Found by** a model-run test of the fixes (fixes-9's leads), twice, with an unlisted guest.

**Cause.** The built-in driver's `prepare_reboot` waited 20 s, and the orchestrator repeats it for 25 s, which allowed a second whole attempt.
Every blocker of a host's or network node's reboot had that delay.

**Fix.** An attempt waits 3 s.

**Cost.** A network node whose traffic takes 28 to 40 s to move now causes a pause.

**Test.** `test_last_attempt_to_prepare_a_reboot_ends_within_30_s` compares the two timeouts.
