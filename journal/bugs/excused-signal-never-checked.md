# A signal that a correction had excused was never evaluated again

**Found by** a model's reading of the signals.

**Symptom.** A signal with only the gates `preflight`, `role` or `soak` failed, or had no answer, when a correction was applied. The
upgrade reached its hold although it still failed.

**Cause.** It was excused until activation, after which those gates may never come.

**Fix.** Every excused signal must pass before activation.

**Cost.** Such a correction pauses there while the signal fails.

**An outage of Prometheus** at that moment still excused its signals for the nodes' soaks. A signal without an answer now blocks the
correction instead (`test_correction_excuses_no_signal_without_an_answer`), so only a rollback is possible during the outage.

**Test.** `test_excused_signal_must_pass_before_activation_whatever_its_gates`.

**A bug of that fix** (a lead of fixes-8). A signal with only the gate `preflight` may fail during any upgrade, and then blocked the
activation for good. The first release has passed it, so it is not evaluated again.
Test: `test_signal_of_only_the_preflight_blocks_no_activation_of_a_correction`.

**A related bug** (a lead of tools3). A correction that was adopted after a restore lost its excused signals, so the defect that it
corrects blocked it. It now keeps those of the backup. Test: `test_signal_stays_excused_after_a_restore`.
