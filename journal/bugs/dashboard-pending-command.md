# A dialog kept asking after its command was sent

**Found by.** a model-run test of the dashboard in a browser (dashboard/09)

**How it showed.** For 20 s only a button's label had changed.

**Cause.** Nothing showed the pending request.

**Fix.** The dialog says that it was sent, and that closing does not withdraw it.

**Test.** `tests/dashboard/test_truthfulness.py`: `test_dialog_says_that_its_command_was_sent`.
