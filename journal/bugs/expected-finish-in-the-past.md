# The expected finish lay in the past

- **Found by:** a model-run test of the dashboard (dashboard/08).
- **Symptom:** During a rollback, or a soak that waited for evidence, the status expected a finish that had passed.
- **Cause:** The estimate is cached for 15 s, and was returned as it was.
- **Fix:** It is at least the later of now and the soak's end, plus the fixed steps.
- **Cost:** None.
- **Tests:** `tests/server/test_forecasts.py`, and in a browser `test_expected_finish_moves_on_while_work_remains`.
- **Reruns:** The find has no script.
