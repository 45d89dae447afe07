# A corrected release repeated an install that was still running

**Found by** seed 24 of `test_replacements_at_random_times_converge_across_crashes`, once other fixes had shifted its timing.

**Symptom.** The simulator's checker reported a second install of the same platform on one host.

**Cause.** A replaced release's reboot counted for a correction with the same platform, but its install did not.

**Fix.** An install that ends after the replacement counts too. One that had ended before it is still repeated, since
the replay does not keep it.

**Cost.** None.

**Test.** That seed, unchanged.
