# A dead member stayed registered and blocked activation

**Found by.** A model-run review of the design (K26), by reading: a component that a release removes, and a
dead process whose registration arrives after its successor's.

**Cause.** Only a serving process of the same component retires a member, and only one that its node agent has
seen exit.

**Fix.** When the driver lists an unreachable member on a node with a reachable one, it asks the node agent.
It retires and fences the member if its process is gone, and the component either has another registered
process or is no longer selected. Otherwise the member stays, because it holds the cap for the next start.

**Rejected.** A member that finds itself replaced could register as the sole one again. That would delete a
successor that is starting beside it.

**Cost.** A list with such members takes up to 0.5 s longer, once in 2 s.

**Test.** `tests/control/test_leftover_members.py`, with a scripted node agent. It was not shown on a lab.
