# Promises that are new, changed or weakened since 0.3.0

This list is for commit d876b640, before the fixes of 0.4.0. A model that wrote none of the code made it from the manual's changes. It extends
a list of 0.3.0's promises, which is not in the repository. `*` marks a changed row of that list; other IDs are new. A source `cli` means `docs/cli.md`.
The figures of `docs/performance.md` were not compared row by row.

## Unattended runs

|ID|Promise|Source|
|---|---|---|
|*O2|The host limit holds, except for hosts that are deferred and lost. Maintenance keeps to windows, blackouts and notices. A guest that is copied ahead stays on its host, within G4, until that is drained.|guarantees|
|FB1|With `--max-deferred-hosts N` or `N%`, a host is deferred after 10 s without heartbeats or 5 s of failed calls; the others go on. A draining one leaves maintenance unchanged; a switching or rebooting one stays cordoned and gives up its slot.|runbook|
|FB2|A host that answers again returns its share and continues unaided; its wait doubles with each loss, up to 11 min.|runbook|
|FB3|An overdue reboot is deferred before its timeout only while at most half of the budget is used.|runbook|
|FB4|It still pauses, saying why, beyond the budget, for a lost canary, five of eight lost in a class, a node without guests, `one_rack_at_a_time`, or after activation has begun.|runbook|
|FB5|Deferred hosts block activation; that pause ends by itself once they return or are removed; `status` and `report` list each with its cause.|runbook|
|*OR3|A failed host is restored and changed again after 10 s (a noisy one ten times). It pauses for a canary, a node without guests, a second failure (fifth aborted switch), five of eight, or moved guests. A rollback tries each switch three times.|runbook|
|OR12|`--postpone-reboots` switches all hosts in place and pauses with `reboots_postponed` before activation; `resume --allow-reboots` repeats no finished reboot and begins with a canary.|runbook|
|OR13|An uncordon and the next cordon share a transaction, ahead of the journal; each run first removes cordons of hosts not in maintenance.|architecture|

## Schedules and selection

|ID|Promise|Source|
|---|---|---|
|SC1|A node starts only if expected to end with a margin (10 s plus half a reboot); no switch or reboot begins outside a window; `finalize` waits for one; `window_closing` ends by itself under any leader, and ends no other pause.|schedules|
|SC2|Periods follow daylight saving time: windows take the shorter reading, blackouts the longer. A node that fits none of 32 windows pauses.|schedules|
|SC3|In its blackout a node gets no maintenance, and a guest neither migrates nor is handed off; a new blackout withdraws a draining host; rollbacks and corrections inherit blackouts; unknown names are refused.|schedules|
|SC4|With `--notice`, `host_scheduled`, `host_started` (before any guest moves) and `host_ended` reach journal, stream and webhooks; no host starts outside its announced window.|schedules|
|SC5|Hosts of unmigratable guests go last, then wait or are switched in place; hitless never stops a guest.|schedules|
|SE1|Labels are journaled; an unknown key or value is refused; `host` commands take several hosts or `-l`, and stop at the first error; `host drain` cordons all first.|selection|
|SE2|With `--hosts`, other hosts keep their release; it pauses with `host_waiting` before activation. Each stage finishes before the next.|selection|
|SE3|No maintenance starts that would exceed a disruption budget; dead and deferred members count; a draining host returns to service if a member fails later; budgets cover restores, `host reboot` and `node switch`, and are inherited; guests count within 5 s.|selection|
|SE4|`host rollback` returns hosts with drain, kernel and gate, at once, also in a pause; no other host starts meanwhile; rebooting ones go singly; activation is undone first; `--undo` lets them change again.|selection|

## Gates

|ID|Promise|Source|
|---|---|---|
|*OP4|Canaries, then a ramp that doubles; three soaks in a row; `wave_ratios` adds stops. No second node of a role and class changes before its canary's soak ends. `is_window_chosen` keeps exactly 8 h.|gates, cli|
|GS9|In the ramp no host starts while a test is undecided or no changed host has samples; up to 64 hosts are rechecked at each doubling; a test undecided for 5 min pauses.|gates|
|GS10|Before any tenant's migration, a probe guest migrates twice to and from each canary with its connection, memory and volume; a failure is harm, or `precondition_failed` if unchanged hosts fail too.|gates|
|GS11|Hosts drained beside a canary keep their release until its soak ends; a pause that needs `resume` returns them to service.|gates|
|GS12|A gate that names only other hosts repeats for 8 min (`loss_found`), while drains avoid that rack.|gates|
|*GS7|Exit code 75 of `before_host` means "later" (300 s); hooks get `HITLESS_GUESTS` and `HITLESS_TICKET`; `check_host` and `soak` signals also run in the ramp.|configuration|

## Drains and migration

|ID|Promise|Source|
|---|---|---|
|CA1|`--copy-ahead-hosts N` copies N uncordoned hosts' guests, which switch only in their host's maintenance; it needs cap 5 and process guests, else `plan` says so.|drains|
|CA2|A copy starts only if the pool keeps its reserve, on links that no drain awaits; a new leader continues it; after two failures the drain copies the guest.|drains|
|CA3|Copies are dropped, with `copy_ahead_dropped`: in 2 s at a deferral, removal, rollback, correction or lower N; one host per 2 s for memory; after 5 s of a stall; after 30 s of a pause, or an unreachable, cordoned or slow host.|drains|
|CA4|A handoff, a restart of either hypervisor or a lowered cap aborts the copy; idle rounds come after 5 to 60 s, at most 5% of the time.|hypervisor|
|HV14|From cap 5 a migration ends without a host that is unreachable for 10 s (about 15 s after its failure); both claims end, and the other host can be drained; a returning host asks for the outcome and discards its copy. Only a source lost between its last pages and its decision is awaited.|hypervisor|
|HV15|A stalling copy gets the whole link for 3 s and switches if its last round fits 180 ms; packets on a slow path to the source, and writes to a range that the guest unmaps, are kept.|hypervisor, CHANGELOG|
|*DR1|Up to four migrations share a link; `--create-reserve` counts whole blocks; idle links exchange reservations; migrations from or to a deferred host are cancelled; a new leader releases a manual drain's reservations.|drains|
|DR8|Drains start concurrently, longest chain first; no host starts that would end after the window; an operator's cordoned host goes last.|drains|
|*OP5|The forecast is a dry run of the planner in its own process (rack limits, links, fragmentation; extrapolated after 60 s); it recommends a failure budget from 50 hosts on.|drains, runbook|

## Operators, security, deployment

|ID|Promise|Source|
|---|---|---|
|*SEC1|`oncall` may also pause, resume without options and read logs. Tokens expire, and change at the next request, ending their streams; an invalid file keeps the previous users. A node can read a staged bundle whose digest it knows.|security|
|*OP9|The dashboard starts exactly the plan that it showed, changes limits, labels, rolls back hosts, and shows reports and logs.|monitoring|
|*OP12|Tickets and comments are journaled and inherited; `report` takes `--ticket` and `--all`, and names each outstanding node once.|monitoring|
|OP16|`node logs` returns up to 5,000 lines and 1 MiB; a failed service's blocker ends with its last five lines.|monitoring|
|*OP15|Nodes read bundles from nodes that have staged them, or else from the leader.|cli|
|*OP2|`wait` exits with 4 at its timeout; `--wait-on-pause` stays attached in a pause that can end by itself.|cli|
|*D6|`journal restore` keeps the replaced journal's header, which counts if no node has one.|architecture|
|DB9|`max_connections` is 130 per member, at least 400; `database release` moves the primary, and fails unless both others vote.|database|
|*N3|A cordoned node forwards again while no other does, also just after its last peer's removal.|cloud, CHANGELOG|

## Other drivers

|ID|Promise|Source|
|---|---|---|
|ST11|Manifest format 3: `switch = "command"` (idempotent; the previous release's command runs after a failure; readiness every 5 s) and `one_rack_at_a_time`.|manifest|
|ST12|With `keeps_running`, `list` and `observe` serve lines by `request_id`; a process is killed after an invalid reply or timeout, and replaced after 5 min.|static-guests|
|*ST9|A playbook installs libvirt fleets; 9.0 upgrades to 11.3 and rolls back; migrations outlive a leader and move definition and autostart; guests with snapshots are pinned.|libvirt|
|CE1|Ceph 16 to 18: holds before the first monitor; each daemon waits for `ok-to-stop`; `noout` is per node; waits end after 15 min; a lost node always pauses.|ceph|
|OS7|Computes unpin by SIGHUP, 32 at a time, or else restart cordoned; the failure budget covers a compute that does not return; a canary server migrates before drains.|openstack|

## Weakened or qualified since 0.3.0

|ID|Before|Now|Source|
|---|---|---|---|
|W20|Waves with seven soaks; a late defect was found in a later wave.|Three soaks; a defect that begins after one soak can reach every host, and after 11 min can pass the contract. Latency is not tested on hosts in rotation.|guarantees, gates|
|W21|A deferred host counted against the host limit.|The limit plus the budget can be down at once.|guarantees|
|W22|A host that failed its gate paused the upgrade.|It is retried; a defect on a few hosts can pass for noise until ten retries are used; packet loss in a rack is awaited for 8 min.|runbook, gates|
|W23|Faults suspended only G4 to G8 and A1.|Creates, takeovers and the end of a pause also wait for a database quorum (resolves contradiction 1).|guarantees|
|W24|A drain went on at most 5 min late (O4).|10 min behind a slow link; 11 min for a host that is lost repeatedly.|known-issues|
|W25|Working sets written at over 85% of the link were refused; a move restarted once.|82%, and those at 80 to 88% can start and abort; a move restarts twice.|CHANGELOG, drains|
|W26|Every effect followed its journaled intent.|A cordon can precede it.|architecture|
|W27|Node agents answered only the orchestrator.|They serve bundles to nodes; blockers show services' log lines to every role.|security|
|W28|hitless rolled back to 0.2.1 until `finalize`.|Only after `oncall`, `expires_at`, `retry_delay_s` and `[guests]` are removed; it needs `tzdata`.|CHANGELOG|
|W29|OpenStack kept Nova's settings.|`generate` sets `max_concurrent_live_migrations` to 4; the last Cinder API follows the hold.|CHANGELOG, openstack|
|W30|No stated limit.|A fleet 96% full can refuse large creates; below cap 5 a host that dies in a migration blocks its peer; a host that fails its reboot after an emergency patch loses the patch.|known-issues, runbook|
|W31|No schedules.|Overruns, restores, manual commands and updates of returning nodes ignore windows and blackouts; evicted guests get no notice; schedules have not run with OpenStack, and only partly with the static driver.|schedules|

## Contradictions

|No.|One page|Another|
|---|---|---|
|20|hypervisor (HV14): both claims end without an unreachable host, and the other host can be drained.|drains: "As after any migration, a host cannot be drained while the destination of one of its dropped copies is unreachable and not removed."|
|21|drains: a migration converges if its last round takes at most 100 ms.|hypervisor: it switches if the last round fits 180 ms.|
