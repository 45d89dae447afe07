# `plan` named a fitting host limit although none could finish

**Found by** a model-run test, `tools/09`.

**Symptom.** With a permanent blackout, or a notice longer than the window, `plan` said that the upgrade does not
finish, and that its own limit fits.

**Cause.** The search compared only the duration with the window's length.

**Fix.** The limit is confirmed by a dry run in the calendar, and raised by bisection if that does not finish.

**Cost.** Such a plan can need further dry runs, logarithmic in the number of hosts.

**Test.** `test_no_limit_fits_if_the_calendar_lets_none_finish` in `tests/orchestrator/test_calendar_forecast.py`.
