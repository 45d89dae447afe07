# The charts' periods showed the wrong upgrades

**Found by.** a model-run test of the dashboard in a browser (dashboard/02 and 07)

**How it showed.** "Last hour" lost the previous upgrade's pauses, and "Latest upgrade" counted its API failures.

**Cause.** Pauses were dropped at each upgrade, and the default period began 10 minutes before it.

**Fix.** Pauses of the last 24 hours are kept, and the default period begins no earlier than the previous upgrade's
end.

**Test.** `tests/dashboard/test_truthfulness.py`: `test_each_period_of_the_charts_has_its_own_upgrades`.
