# A refused `host remove` erased a node's failure

- **Found by:** a model-run test of the connectors (connectors/15).
- **Symptom:** After the refusal, `status` no longer showed the failed update, and `node update` succeeded without a
  gate.
- **Cause:** The removal was journaled, and so applied, before the driver could refuse it.
- **Fix:** The intent is a neutral `host remove requested`, and `host remove` follows the driver's success. A
  refusal of this, `host cordon`, `host uncordon` or `member remove` is journaled as such.
- **Cost:** One more entry. If the leader dies between the two, the command has to be repeated, which the CLI does.
- **Tests:** `tests/cli/test_observed_state.py`.
- **Reruns:** connectors/15 passes.
