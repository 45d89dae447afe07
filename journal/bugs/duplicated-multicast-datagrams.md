# A migration duplicated queued multicast and broadcast datagrams

**Found by** a model-run review of the socket fixes, and shown by its comparison of a migrated guest with one that stayed (fixes-3, `explore-socket-states`).

**Cause.** The destination refills a UDP queue by injecting its datagrams. For a socket that is bound to a group address, the kernel also gave them to each socket of that port that had been restored before.

**Fix.** Those sockets have a filter that drops everything meanwhile. The test also showed that a queued broadcast from the guest itself aborted the migration, since the injecting socket lacked `SO_BROADCAST`.
A model-run test of this fix (fixes-4/04) found the same for a group on the loopback interface, whose datagrams were injected on `eth0`. They now take that interface
(`test_datagram_of_a_group_on_the_loopback_interface_moves`).

**Cost.** Their counters of dropped packets (`SO_RXQ_OVFL`) rise.

**Test.** `test_each_receiver_of_a_multicast_or_broadcast_keeps_one_copy`. A rerun of the comparison found no difference.
