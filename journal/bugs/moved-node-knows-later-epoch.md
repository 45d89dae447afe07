# A node from another fleet refused every command

**Found by** a model-run test of the operator's tools (tools4/04).

**Symptom.** After a node had joined from a fleet whose leader was elected later, `member list`, `host cordon` and `apply` failed with
"epoch ... is older", until its node agent or the server restarted.

**Cause.** Epochs are at least the Unix time, so the later election has the greater one. Such a refusal ends the term if an operation
meets it, but a command only reported it.

**Fix.** It ends the term there too. The next election exceeds that epoch, and the client repeats its command.

**Cost.** One election.

**Test.** `test_command_that_meets_a_later_epoch_ends_the_term`.
