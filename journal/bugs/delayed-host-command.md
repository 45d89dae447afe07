# A delayed `host uncordon` could remove a later cordon

**Found by** a model's reading of the operator API.

**Symptom.** A request that arrived late, or was retried after a lost reply, reverted a later command for its host.

**Cause.** Only the commands on operations referred to the state that their operator had seen.

**Fix.** `host cordon`, `uncordon`, `drain` and `defer` send the header `X-Hitless-Observed` too. The leader refuses one if the
journal has the opposite command for that host after that sequence.

**Cost.** One more request for each of these commands. A leader of 0.2.0 ignores the header.

**Test.** `test_delayed_host_command_does_not_revert_a_later_one`.
