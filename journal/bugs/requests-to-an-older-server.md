# 0.3.0's servers misread or refused the new CLI's policy

**Found by** a model-run test, `versions/03` and `versions/04`.

**How it showed.** An upgrade that this version's CLI started on a server of 0.3.0 had neither waves nor a ramp, so all hosts followed
the canary's soak. And `--window 8h` was refused until the upgrade of hitless was finalized.

**Cause.** The CLI sent its own default of `wave_ratios`, which is empty since the ramp. For a window of exactly the default length, it
sent a field that 0.3.0 lacks.

**Fix.** A plan's request omits empty waves, so each server applies its own default. A chosen window of 8 h is a millisecond longer,
which every version takes as chosen.

**Test.** `test_plan_keeps_the_waves_and_a_chosen_window` decodes the request with 0.3.0's code.
