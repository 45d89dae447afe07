# A rollback could not start nova-conductor after a node's removal

**Found by** a model-run test of the OpenStack driver, as a lead from reading. It was not shown on the real lab.

**Symptom.** At the hold, `host remove` of the node with the last old conductor deleted that service's record. Rollback
was still offered, but Nova refuses a conductor that is older than all records, so each would be down for
`start_timeout_s` and the rollback would pause.

**Fix.** The removal retains that one record, and the driver ignores it while it is down. The unpin deletes it.
`member remove` refuses it. Ending rollback instead was rejected: a failed node is a reason to roll back.

**Cost.** Nova lists a conductor that is down until the next unpin. The removal waits until Nova reports it down.

**Test.** `tests/drivers/test_openstack_current_state.py`, on the mock.
