# Socket state that an older hypervisor cannot restore stops a rollback's drain (partly open)

**Found by** a model-run test of the data path (datapath/05): a half-closed loopback connection paused a rollback to 0.2.0 with `step_failed` and `KeyError: 'loopback_queue'`.

**Cause.** The checkpoint marks state that an older destination would silently lose, so that it refuses. The source took that refusal for an ordinary failure, also when the state lasted only a moment.

**Changed.** The source recognizes an older destination by its ALPN name. It waits up to 15 s for queued state to end, and then reports `not_migratable` with the port and the state. The drain then retries by itself, and
names `host postpone-reboot`. Test: `test_sockets_move_to_a_released_hypervisor_and_back`.

**Still open.** The guest does not move while it has such state, since the released code cannot restore it. A closed end that sends its FIN again might work for this one case, and was not tried.
Test: `test_half_closed_loopback_connection_moves_to_a_released_hypervisor`.
