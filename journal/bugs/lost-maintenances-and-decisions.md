# A restore skipped hooks, and dropped the operator's decisions (fixed)

**Found by** model-run tests, named in the table.

| Find | How it showed | Cause | Fix |
|---|---|---|---|
| `recovery/17` | A host that `check_host` rejects was uncordoned, without `after_host`. | The recovery had a gate of its own, without hooks. | It runs both, for the releases that the host runs. |
| `recovery/03` | One dead node in maintenance blocked the recovery, even when deferred. | Marking it as failed ran the cordon's commands on it. | Only its saved owners change, and its failure is journaled. |
| `recovery/13` | A node that was silent stayed cordoned, unreported. | Its late header changed the owner, and journaled nothing. | It is reported, and `node update` takes it through its gate. |
| `recovery/19` | A removed cordon returned. | The late header's owners were added to the backup's. | They replace those, apart from commands since the restore. |
| `recovery/10` | The built-in cloud lost a cordon. | Headers had only the cordons that a driver saves itself. | Otherwise they have those of the journal's commands. |
| `recovery/09` | A host whose reboot was postponed was rebooted. | No header had the postponement. | Header format 2 has it. Every other header stays format 1, as does that of a node agent which refuses it. |
| `recovery/07` | A window that had ended started again. | The header had its length, and not its end. | The header's policy has the end. |

**Cost.** A node that returns to 0.3.0 by hand while its reboot is postponed cannot read its `header.json`, and names it for deletion.

**Limits.** The check of a lost maintenance is still a function of the recovery, and no path of the node's state machine: a job there would run `before_host` a second time, and
compete with the adopted operation for a slot. The built-in cloud repeats no lost uncordon, since a header of 0.3.0 has no cordons either.

**Tests.** `tests/orchestrator/test_recovery_witnesses.py`, `tests/drivers/test_static_silent_nodes.py`.
