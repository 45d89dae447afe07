# A signal that a correction had excused was never evaluated again

**Found by** a model's reading of the signals.

**Symptom.** A signal with only the gates `preflight`, `role` or `soak` failed, or had no answer, when a correction was applied. The
upgrade reached its hold although it still failed.

**Cause.** It was excused until activation, after which those gates may never come.

**Fix.** Every excused signal must pass before activation.

**Cost.** Such a correction pauses there while the signal fails.

**Limit.** An outage of Prometheus at that moment still excuses its signals for the nodes' soaks. The plan lists them.

**Test.** `test_excused_signal_must_pass_before_activation_whatever_its_gates`.
