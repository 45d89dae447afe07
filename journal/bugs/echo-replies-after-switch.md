# Echo replies from anyone passed while a migration was unfinished

**Found by** a model-run test of the network (network/13).

**Symptom.** While a migration waited for a dead network node, the guest received unrequested echo replies.

**Cause.** The filter admits every echo reply for an `incoming` port, since a source of hitless 0.1.0 sends no records of
pings. A port is incoming until the migration completes, and the documented 5 s began only then.

**Fix.** While a port is incoming, the agent asks its hypervisor every 0.5 s whether the guest runs. From then on it treats
the port as resident, which starts the 5 s. Completion opens no second window.

**Cost.** Two local requests a second on a migration's destination.

**Test.** `test_unrequested_echo_replies_end_after_the_switch_of_an_unfinished_migration` in `tests/agents/test_guest_sets.py`.

**Rejected.** Ending `incoming` in SQL at the switch does not reach a destination that is cut off, and shortens the time in
which an agent of 0.1.0 admits UDP replies. A transaction of the hypervisor would lengthen the guest's pause.

**Reruns.** network/13 passed.
