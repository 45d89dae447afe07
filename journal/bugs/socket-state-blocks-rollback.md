# Socket state that an older hypervisor cannot restore stops a rollback's drain (closed)

**Found by** a model-run test of the data path (datapath/05): a loopback connection with one closed end paused a rollback to 0.2.0 with `step_failed` and `KeyError: 'loopback_queue'`.

**Cause.** The checkpoint marks state that an older destination would silently lose, so that it refuses. Here the released code injects the FIN through the TUN, which drops a local source address.

**Fix.** For an older destination, which the ALPN name shows, the source describes the closed end as about to send its FIN. The released code then delivers it over loopback before the guest resumes.
For other state, the source waits up to 15 s if it is queued, and then reports `not_migratable` with the port and the state. The drain retries by itself, and names `host postpone-reboot`.

An older source omits the closed end, so the upgrade's own migration reset such a connection, which then could not return (fixes-7/03). The destination now adds that end itself.

**Tests.** `test_half_closed_loopback_connection_moves_to_a_released_hypervisor` and `test_sockets_move_to_a_released_hypervisor_and_back`.

**Closed** in 0.3.0, whose only predecessor is 0.2.1. That version restores all of this state, so the conversion and the refusal are deleted.

**What had remained.** No fix was possible for a newer option: the released destination sets only those of its own table, and the source has no other access to that socket. Dropping it would change the guest silently.
After `shutdown`, both ends have descriptors, and the released code restores them in that order, so a repeated FIN can precede its receiver and get a RST. The same holds for unsent data. A RST or an unread datagram
on loopback would have to pass the TUN. A model-run test showed these three (fixes-7/02). Test: `test_new_option_moves_to_a_released_hypervisor`.
