# A stopped node agent leaves the writes to its host's servers held

**Open.** Found by a model-run test, `nova/05`.

**How it showed.** The upgrade paused with `member_unreachable`, and a tenant's metadata update got HTTP 503 after 100
s.

**Cause.** `_unpin_node` adds the holds before it contacts the node agent, and releases them after `BlockedError` but
not after `NodeUnreachableError`.

**The fix left to try.** Call `get_status` before the cordon and the holds. No fix has been tried, for lack of time.

**Test.** `test_unpin_leaves_no_hold_for_a_host_whose_node_agent_is_stopped`, in
`tests/drivers/test_openstack_known_move_issues.py`.
