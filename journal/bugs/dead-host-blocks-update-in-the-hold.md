# In the hold, one dead host stops the update of an outdated node

**Open.** Found by a model-run test, `core/07`.

**How it showed.** 55 s after its return, the node still ran release 1 and served nobody.

**Cause.** In the hold, the plan's role step repairs the node, and it starts only while every other member is reachable.
`update_node` checks no result during an operation.

**The fix left to try.** Admit a reverted node despite findings about other hosts, and fail `node update` if the node
stays outdated. No fix has been tried, for lack of time.

**Test.** `test_reverted_host_is_updated_in_the_hold_beside_a_dead_host`, in
`tests/orchestrator/test_known_pause_issues.py`.
