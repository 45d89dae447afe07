# The dashboard's resume changed the policy

**Found by** a model-run test, `tools/07`.

**Symptom.** An `oncall` user's resume made the default window a chosen one, so later resumes no longer extended it.

**Cause.** The dashboard kept the confirmed end by changing `window_s`.

**Fix.** It passes `keeps_window`, so `Resumed` carries the same end, and the policy stays.

**Cost.** None.

**Test.** `test_a_resume_keeps_the_default_window_without_choosing_it` in `tests/dashboard/test_commands.py`.
