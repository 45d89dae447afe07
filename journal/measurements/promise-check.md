# The promises of 0.3.0, and their check

**Model-written.** A model that wrote none of the product listed these promises, recorded clients under faults, and checked the records.
**No run lost acknowledged data or gave a wrong answer.** The lab's checker had [two false alarms](#findings), which are fixed.
The [previous check](closing-check.md) was of 0.2.1.

## The promises

*Own* is the checker described below, and *lab* is the [lab's](../../docs/checker.md). A dash means that this check does not cover the promise.

| Source | Promise | Checked by |
|---|---|---|
| The mission; [guarantees](../../docs/guarantees.md) G1 to G3 | No guest restarts, or loses memory, its volume or an acknowledged write. | Own, lab |
| G4, G7 | A handoff pauses for at most 200 ms. A migration pauses for at most 500 ms, and leaves half of the speed. | Lab |
| G5, G6, G8 | Pings are answered, connections survive, and denied traffic never passes. | Own, lab |
| G8 | A rule change applies within 5 s, and old rules stay until the new ones match. | Lab |
| A1 | A request succeeds or is refused retryably, with no effect. Writes stop for at most 5 s, or 10 s without a primary. | Own (not the times), lab |
| A2, A3; [tenant API](../../docs/tenant-api.md) | Each request takes effect once, a repeated key returns the first response, and records and lists are linearizable. | Own, lab |
| V1, V2 | Nothing receives a message or a row that it cannot read. | Lab |
| V3, S1 | New behaviour waits for every member. No old process remains. | Own, lab |
| O1, O3 | Each step is applied once across crashes. Rollback works until the contract. | Own, lab |
| O1, O4 | A standby leads within 5 s. A pause starts and ends within 30 s of its cause. | Lab |
| O2, O5 | The host limit, memory and anti-affinity hold. | Own, lab |
| O2, O5 | Steps follow their dependencies, and no guest is placed on a cordoned host. | Lab |
| [Database](../../docs/database.md#what-it-promises) | No commit is lost and no read is stale while at most one disk is old or empty. | Own, lab |
| [Hypervisor](../../docs/hypervisor.md#live-migration) | At most one copy of a guest runs. After a power loss in a migration, the decision determines which. | Own |
| **New:** [failure budget](../../docs/runbook.md#unattended-runs) | Lost hosts are deferred up to the budget, return by themselves, and block activation. | Own, lab (one run) |
| **New:** [copy ahead](../../docs/drains.md#copy-ahead) | At most N hosts are copied ahead, and their guests stay until the drain. | Own, lab |
| **New:** [schedules](../../docs/schedules.md) | Maintenance keeps to windows and blackouts, and follows its notice. | Own |
| **New:** [selection](../../docs/selection.md) | Unselected hosts do not change, stages keep their order, and disruption budgets hold. | Own, for hosts |
| **New:** [release 5](../../docs/releases.md) | It upgrades from release 4 and rolls back. From cap 5 on, a migration ends without an unreachable host. | Own, lab. The latter was only observed: after 14 to 20 s. |
| **New:** [users](../../docs/security.md#users) | `viewer` and `oncall` get only their commands. A token ends at its expiry or removal, with its event streams. | Own |
| **New:** [from 0.2.1](../../CHANGELOG.md) | The daemons upgrade and roll back beside those of 0.2.1, and no guest restarts. | Own |
| **New:** [ramp](../../docs/gates.md#the-ramp) | Hosts double at equal intervals, and harm stops them. | – (runs had a ramp) |
| **New** | `host rollback`, the emergency patch, retries of a failed host, the migration check, recovery from headers, slow hosts and racks | – |
| O6; [gates](../../docs/gates.md) | A harmful release reaches one node of each role and class. Preflight, hooks and signals stop an upgrade. | – |
| The mission | 400 hosts, 9,000 guests and 60 TB finish in 8 hours, at 500 requests a second and 85% full, with busy guests. | – |
| Other pages | QEMU; the OpenStack and static drivers; deployment, backups and certificates; the CLI, dashboard and webhooks; input limits | – |

### Weaker than in 0.2.1

The wording of G1 to S1 is that of `a0dbd42`, except for O2. The changelog names the first five of these.

| Promise | 0.2.1 | Now |
|---|---|---|
| O6, for a defect that begins late | Three more soaks stopped it at 5%, 25% or 50% of the hosts. | It can reach every host. `wave_ratios` restores the stops. |
| O2, the host limit | Every host in maintenance counted. | A deferred host that is lost does not, so the limit plus the budget can be down. |
| O4, a host that fails its change | The upgrade paused. | After the canaries it is retried first, up to ten times if its loss passes for noise. |
| Migration of emulated QEMU guests over 128 MiB | They migrated. | Those that started on 0.2.1, or on a QEMU before 9.0, cannot. |
| Predecessors; schema steps | 0.1.0 and 0.2.0 were supported. A step had 10 s. | Only 0.2.1 is. A step has 3 s. |
| O4, a guest's third failed migration | The upgrade paused. | Its host is set aside, and tried three more times. |
| Checks between waves | All changed hosts were checked again. | Up to 64 are at each doubling, and latency is not tested on hosts in rotation. |

Stronger now: packets flow for as long as a hypervisor is dead, where they stopped after 4 s, and a canary must pass a migration.
Weaker than the mission in both versions: a migration may pause for 500 ms, a fault suspends time and loss limits, a write may get
`outcome_unknown`, a host's power loss loses its guests, and the [known issues](../../docs/known-issues.md) break G4 at full size.

## Method

Two labs at a time shared 8 CPUs of a busy 32-vCPU machine, and saturated them. **So limits in milliseconds were judged only by the lab's
checker with its control probe.** The own checker lists delays, and judges none. Its scripts are not in the tree.

**Own runs** have 3 control nodes, 2 network nodes, 6 or 8 hosts and 24 guests. The product only starts the lab, and switches its power and links. The clients and the
checker import none of it, and extend those of an earlier independent test. They send about 100 API requests a second with Zipf keys, a fifth of them past the balancer,
and compare two further tenants with a sequential model. They ping each guest at 10 Hz, write and read back its pages and blocks on lasting connections,
and read the volumes' files at the end. Another client sends requests to each server with each role, and with tokens that expire or are removed.
The process table and the boots are compared with the journal.

| Case | Faults |
|---|---|
| `faults` | Random and overlapping, for up to 130 s: processes killed or stopped, links cut in one or both directions, power losses of storage, control and network nodes (the last two also with old or empty disks), hosts cut off or late from a reboot |
| `hosts`, `primary` | Power losses of a source or destination, or of the database's primary, at a stage of a migration. The node's hypervisor and agents, or PostgreSQL, are first stopped when the source's decision file reaches that stage. |
| `constraints` | Two windows, a blackout, notices, a selection, a stage and a disruption budget, while control nodes fail |
| `mixed` | The daemons, bundles and schema of 0.2.1. Random faults run while the upgrade of hitless is paused after 1, 2 or 6 switches, and go on through the cloud's upgrade. |

Each has a failure budget of 2 and copies 2 hosts ahead, which takes effect at cap 5. *4* is the upgrade from release 4 to 5, and *5* that from 5 to 5.0.1, which drains every host.
**Lab runs** have 10 hosts, 20 guests and 8 random faults or more. From seed 8302 on, the sequential clients ran in the same lab.

**The own checker can fail.** It detected 27 of 27 alterations of passing records, such as a stale read, a lost block, a restarted guest, a guest lost after its
switchover, an accepted expired token, an exceeded budget, a broken blackout and a repeated step.

## Runs

No run was repeated, and [the last ones](#the-last-runs) follow. U is an upgrade, R a rollback and F a finalization.

| Commit | Case | Seeds (operations, faults) |
|---|---|---|
| `22a18c9a` | None | 9001 (URUF from release 1 to 2, with the earlier scripts), 8100 (UF) |
| | `faults` 4 | 8207 (UR, 13), 8304 (URUF, 22) |
| | `faults` 5 | 8202 (URUF, 25), 8215 (URUF, 21), 8307 (URUF, 26) |
| | `hosts` 4 | 8203 (UF, 3), 8216 (UR, 4), 8303 (UF, 3), 8309 (UR, 2) |
| | `hosts` 5 | 8101 (UR, 2), 8208 (UR, 4), 8211 (UR, 3), 8301 (UR, 4), 8305 (UR, 4) |
| | `primary` | 4: 8210 (UR, 5). 5: 8205 (UR, 6), 8311 (UR, 6) |
| | `constraints` | 8204 (UF, 9) |
| | `mixed` | 8201 (URUFUF, 23), 8214 (UFUR, 24), 8308 (URUFUF, 23) |
| `2e8623b8` | `faults` 4; `hosts` 5; `constraints` | 8313 (UR, 5); 8315 (UR, 2), 8402 (UF, 3); 8312 (UF, 14) |
| | `mixed` | 8401 (URUFUF, 23), 8404 (UFUR, 22) |
| `12b69fce` | `hosts` 4; `faults` 5 | 8501 (UF, 2); 8502 (URUF, 24) |

| Commit | Lab runs | Result |
|---|---|---|
| `22a18c9a` | 4: 7101, 8213, 8302 (UF), 7101 (UR). 5: 8206 (UF), 8212, 8306 (UR) | Passed |
| | 4: 8209 (UR) | **Failed V3**, a false alarm |
| | 5: 7101, 8310 (UF) | Invalid: a fault waited for a schema step, which a patch lacks; the process watcher stalled for 3.7 s |
| `2e8623b8` | 4: 8314 (UR), 8316 (UF) | Passed |

The passing lab runs had handoff pauses of up to 19 ms, and migration pauses of up to 368 ms. By mistake, another lab saturated the same CPUs during 8308 to 8311, 8401 and 8402.
In the first runs of `hosts` and `primary`, about a second passed between the stop and the power loss.

| In these 30 own runs after 9001, under 327 faults with 51 old or empty disks | Count | Wrong |
|---|---|---|
| Acknowledged PATCHes; refused ones; reads | 144,168; 949; 289,508 | 0 |
| Requests compared with the model; those in lab runs | 185,883; 14,796 | 0 |
| Creates with repeated keys | 9,285 | 0 |
| Page writes; disk writes; blocks read from storage | 672,086; 386,450; 202,461 | 0 |
| Completed migrations; aborted ones; deferrals; hosts copied ahead | 1,464; 58; 11; 192 | 0 |
| Requests refused with 403 for their role; with 401 for an ended token; event streams | 17,962; 33,384; 325 | 0 |

### The last runs

They ran after the last fix, on `b6f2c713`. **None lost data or gave a wrong answer, and both lab runs passed.**

| Case | Seeds (operations, faults) |
|---|---|
| `faults` | 4: 8602 (UR, 23). 5: 8601 (URUF, 25) |
| `hosts` | 4: 8608 (UR, 3). 5: 8603 (UR, 4) |
| `mixed` | 8604 (URUFUF, 24) |
| `primary` 5 | 8607 has no record. It was started twice by mistake, and the second start deleted the lab's directory. |
| Lab, with the sequential clients | 4: 8606 (UR). 5: 8605 (UF), with a late reboot and a host that is cut off while it is copied ahead. Both hosts were deferred. |

The five own runs had 79 faults, 11 old or empty disks, 28,386 acknowledged PATCHes, 59,480 reads, 67,651 disk writes and 155 migrations.
`primary` and `constraints` have no run on this commit.

### Power loss in a migration

Each cell counts the guests that survived, of those at that stage in all runs. Every outcome is one that the [manual](../../docs/hypervisor.md#live-migration) permits. A survivor kept its
memory, blocks and connections. A lost guest had no process left and was not listed as running, and its volume had every acknowledged write.

| Loses power | Copied ahead | Copying | Checkpoint, before the decision | After the decision |
|---|---|---|---|---|
| Source | 0 of 2 | 0 of 5 | 4 of 5 | 10 of 10 |
| Destination | 2 of 2 | 4 of 4 | 7 of 7 | 0 of 8 |
| Primary | 2 of 2 | 2 of 2 | 5 of 5 | 8 of 8 |

The lab's power loss keeps what the kernel has cached, so these runs cannot show a missing sync.

## Findings

- **The lab's checker reported V3 wrongly** in 8209. A node agent was killed in a switch, and a rollback started idle successors 9.5 s later. The checker took one for a
  restart of the old service, although the host's log has the new release serving. Fixed in `e15956a6`, with which that history passes.
- **It reported O4 wrongly** if a defective service restarted [during its host's restore](../design/ramp.md). Fixed in `2bd1f7ce`.
  The reviewer wrote both fixes, and another model read them.
- **A guest whose source loses power around the decision can stall until that host has booted**, for up to 27 s here, with lost pings and a failed new connection. The manual says so.
- **Guests that die with their host during its drain fail its gate** (8203). The empty host is rebooted back, and the upgrade needs a `resume` 133 s after the power loss.
  That is [intended](../bugs/exit-during-drain.md), but slow.
- **Five write outages exceeded 10 s.** In 8308, 8404 and 8604 (12.3 to 13.7 s) two control nodes were down or had not caught up. In 8401 and 8402 (14.5 s) no fault ran: the two labs' commits and disk writes stalled in the same
  second, while the other lab was being removed, and both elected a new primary. The machine's disk is the inferred cause.
- **Requests took over 30 s in five runs**, which therefore say nothing about latency. In 8404 three waited for a quorum. In 8315, 8502 and 8602 the load generator, whose priority is below the services', lacked CPU: its own
  timeouts fired up to 10 s late, while no attempt of a second client took over 5 s. 8604 was not analyzed.
- The own checker had three false alarms, and was corrected: a `resume` whose option is null has no option, a reboot that was undone may be repeated, and
  a guest of 8603 had completed its migration 0.24 s before its new host was stopped, so it was lost with that host. The source's log confirms that.
