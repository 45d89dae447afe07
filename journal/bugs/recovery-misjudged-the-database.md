# Recovery took a recreated database for an intact one, and the reverse

**Found by** a model-run test of [the recovery from nodes](backup-lacks-driver-state.md) (fixes-5/01 to 04), which caused all three.

| Symptom | Cause | Fix |
|---|---|---|
| After a start on an empty database, a restore kept that database's driver state. It lost a cordon, or skipped an undone expand step. | The leader journaled a restore, but not that the driver's state was outdated. | It journals both. |
| A backup from before the first upgrade made an intact state count as outdated. Without replicas, an expand step ran twice. | Any journal without an upgrade counted as possibly lost. | A restored journal says itself whether the state is outdated. |
| Before the first upgrade, a node's old disk replaced its cordons at a takeover. | Every replica won over a state that was possibly lost. | A cordon's replica needs at least the node's revision, unless the nodes know an upgrade and the state is outdated. |

**Cost.** These fixes caused two more bugs: [recovery-without-all-replicas.md](recovery-without-all-replicas.md).

**Tests.** Three in `tests/drivers/test_static_recovery.py`.

**Reruns.** The four scripts pass.
