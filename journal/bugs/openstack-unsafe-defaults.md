# The OpenStack driver's defaults broke promises, and its lab hid faults

**Found by** a model-run review of the known bugs (K31, K32).

| Symptom | Fix | Cost |
|---|---|---|
| Without `[canary]`, a soak passed with no probe | It pauses with `precondition_failed` | Configure a canary, or pass `--soak 0s` |
| 5% of the hosts restarted together in the unpin | One does, unless the site file sets `max_unpinning_hosts` | The forecast for 400 hosts grows from 0.5 h to 3.7 h for that step |
| Only the lab set taps up again and turned the statistics' poll off | `deploy/openstack` has the unit, and the preflight requires both for the userspace datapath | Such clouds need two more settings, and lose the interfaces' statistics |
| `test_upgrade` drained without a reboot | It reboots its three drained hosts again, and lost none of 383,073 pings | None measured |
| The lab counted a reply after over 1 s as not lost | It is lost, as G5 says | One published run had a round trip of 1,033 ms, and would fail |

Passing the host limit to the driver was rejected: the step's forecast is in the manifest, which does not know the limit.

**Still open.** The losses of 515 and 422 pings in [earlier runs](../design/openstack-lab.md) have only inferred causes.
In both runs, an ovs-vswitchd had stalled for over 1 s on an overloaded machine.
The userspace datapath forwards in that process, so no order of restarts can prevent the loss.
`tests/openstack/test_known_issues.py` shows it with a stall of the same length.

**Tests.** `tests/drivers/test_openstack_current_state.py`, `tests/drivers/test_openstack_node.py`.
