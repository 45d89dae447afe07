# A view that omits a routed guest kept every new network agent from activating

**Found by** model-run tests of the network (network/09) and of the orchestrator (orchestrator/16).

**Symptom.** A migration's source was removed and then returned. Its `node update` failed with "omits 2 installed routes",
and no rule change applied on it again.

**Cause.** `_check_view` took any installed route that the view lacks as proof of an incomplete view, and waited for a
better one. The departed guest was no longer in that host's desired state, so none came. A foreign route in table 100 had
the same effect.

**Fix.** A view that is no older than the installed one is activated, and omitted guests are kept. A network node derives
their translation from its routes. A host takes their rules from `network-ports` in the runtime directory, which each agent
writes with its view. That file counts only at the installed revision, since an earlier bundle's agent does not update it.
A failed write of either file no longer delays routes or reports.

**Cost.** One more file write for each revision. If the predecessor is of an earlier bundle, an omitted guest has no rules:
it keeps its own connections and accepts no new ones.

**Tests.** `tests/agents/test_omitted_guests.py`. Its first test replaces the case "omits" of
`test_incomplete_or_stale_view_is_not_activated`, which demanded the refusal. It still permits no lost packet.

**Rejected.** Keeping only the route, as first proposed: a successor has no ports, so the guest would lose all traffic.

**Reruns.** network/09 passed. orchestrator/16 first missed an earlier limit of 60 s at a load average of 70, and then passed.
