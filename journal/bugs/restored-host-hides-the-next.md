# The lab did not probe the host after a restored one

**Found by** CI: `test_host_that_loses_packets_is_retried_without_a_pause` was invalid, since none of host-5's guests had
fast pings in its handoff. host-3 had just been restored.

**Cause.** The lab put a restored host at the head of its list of upcoming hosts, because it will be retried. With a host
limit of 1, only the head gets fast probes. The leader publishes a notice at once and an entry at its commit, so the notice
"host-5 is next" can overtake the end of host-3's maintenance. host-3 then displaced host-5 until host-5's own start,
40 ms before its handoff. In the other order, the notice repaired the list.

This is from the failure's output and the code. The unit test reproduces that order, not the lab's failure.

**Fix.** Restored hosts have a set of their own. And while the next hosts have at most 20 guests together, all of them get
fast probes, up to four maintenances ahead. A small lab then survives an observer that is 40 ms late.

**Wrong guesses.** The failure had been put down to another node's late handoff, and to the gate's fixed timeouts.

**Tests.** `test_restored_host_does_not_displace_the_next_one`, and
`test_small_hosts_get_their_fast_probes_several_maintenances_ahead`.
