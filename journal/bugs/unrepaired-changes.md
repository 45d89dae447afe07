# Five changes to the network agent's objects were never repaired

**Found by** a model-run test of the network (network/08).

**Symptom.** A host's guests stayed unreachable after: a drop policy on `guard_mark`, a further base chain, a blackhole rule
at priority 100, a bridge as the master of `overlay`, or a new name for `overlay`.

**Cause.** The audit compared the objects that it expected, and only some of their attributes.

**Fix.** It compares everything that the agent owns: each base chain of both tables with its hook, every policy rule at
priorities 100 to 102, and the device's master. A renamed device is recognized by its options and its MAC address, and is
replaced. Another program's VXLAN device is still only reported.

**Cost.** One listing of the chains in each full audit and each check. The master is read only when an agent is created and after a
notification, because that takes the RTNL. An operator's own policy rules at these priorities are now deleted, as documented.

**Test.** `test_query_reports_each_change_and_the_agent_repairs_it` in `tests/agents/test_foreign_changes.py`.

**Reruns.** network/08 passed.
