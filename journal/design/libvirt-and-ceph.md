# libvirt and Ceph, ready to use

## The problem

An operator's trial found no proven path to the software that operators run. The static driver had guest commands that no test covered, no
installer, and no example for storage. Its components assumed that hitless starts one process or one unit.

## Which versions install

| | Debian 12 | Its backports | Debian 13 |
|---|---|---|---|
| libvirt | 9.0 | 11.3 | 11.3 |
| QEMU | 7.2 | 10.0 | 10.0 |
| Ceph | 16.2.15 | None | 18.2.7 |

So each goes up by more than one major version; Debian has no Ceph 17. The OpenStack lab swaps `/usr` between two Debian trees. This lab runs
`apt-get` from a local repository instead, with Debian's own units. That costs one to two minutes for each Ceph node, and it led to
four of the findings below, which a swapped tree would have hidden.

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| How is a package's daemon a component? | `switch = "command"`: a command that converges, and a probe | `systemd`: an OSD node has several units, nothing installs the packages, and an idle `libvirtd` exits after 120 s. Only `[reboot]`: there is one such table, so the monitors, managers and OSDs of one machine cannot be separate steps. |
| Does a start of the node agent run that command? | Never | Installing hitless, or a boot, would restart Ceph's daemons outside any maintenance. |
| Where is "one failure domain at a time"? | In the manifest's role, enforced by admission | In the policy: one forgotten option loses availability. Only `ok-to-stop`: waiting nodes would hold slots and time out. |
| `noout` | For each node's own OSDs | The global flag of the release notes: as a reversible step it would precede the hold, and stay set for days. It also overwrites the operator's. |
| Two nodes that ask `ok-to-stop` at once | Each sets `noout` first, and asks for all flagged OSDs | Asking for its own: both pass, and both stop. |
| When has an OSD recovered? | Its groups are active and not degraded, in a report from after its `up_from` | `active+clean` alone: a restart is faster than the statistics, so the old state is still there. The plain script sleeps for 10 s instead. |
| Where is Ceph's hold? | Before the first monitor | Before the last one, which raises `min_mon_release`: Ceph supports no downgrade of any daemon. |
| Are Ceph's packages installed ahead of a node's turn? | No, although that is about 90% of the duration | A Pacific manager exited about 10 s after its machine's monitor had restarted on the new packages. Every crash would also upgrade a daemon out of order. |
| One fleet or two? | One for libvirt, one for Ceph | One: a hypervisor that never returns would keep Ceph from its contract. |
| The installer | One Ansible playbook over `hitless certificate` and `release pack` | A generator as for the built-in cloud, which has over 1,000 lines. |
| Authorities | One each for hitless, libvirt and QEMU | Any certificate of libvirt's is root on every host, and a guest's QEMU can read its own key. |

## What the real software revealed

| Finding | Change |
|---|---|
| Debian 13's Ceph moves `python3` to 3.13, which a virtual environment made with `python3 -m venv` follows. This was foreseen from the dependencies. | The installers use the versioned interpreter. |
| After the downgrade from libvirt 11.3, `virtlogd` was missing: dpkg skips a file that a newer package still owns, and then removes that package. | `undo` reinstalls the packages. `verify` starts a guest, since a version check cannot see this. |
| The same downgrade left the TLS socket "active" and closed. hitless rightly refused to reboot a host that it could not list, but paused and resumed every 31 s, because the node agent answered. | `undo` restarts the sockets. That blocker is now `step_failed`. |
| With one host dead, each other host's gate took 12 to 15 s, and each selection 12 s. Every listing of the members waited 3 s for it, and concurrent callers queued for their own attempts. | A silent node is asked in the background, and the callers of `NodeClient.connect` share a failure. |
| After five idle minutes, `host list` showed the listing from before them, since it only started the refresh. | A listing of over twice `max_age_s` is awaited. |
| A manager ran 18 before its step. | A probe accepts a newer major version, and the switch skips a daemon that runs the installed program. |
| With one Reef monitor and eight Pacific OSDs, Ceph warned that "all OSDs are running reef or later". | The contract checks `ceph versions` itself. |
| `ceph-osd@.service` allows three starts in 30 minutes (read in the unit). | The switch resets that limit. |
| A migration does not carry the autostart flag, and libvirt refuses a guest with a snapshot (read in its source). | A marker in the definition carries the flag, and the plan names such a guest. |
| One of 12 migrations from QEMU 10.0 back to 7.2 failed in the first rollback: the destination crashed in `qemu_mutex_destroy`. | None. The guest stayed on its source, and the planner moved it again. |
| After a change of leader, the status showed 0 of 4 nodes of a step that was nearly done. | It counts the journal's completed hosts until the leader has surveyed. |
| A component without a process had "0 cores" and "0 MiB/s" as evidence in each soak. | It has no usage. |

## The runs

The first runs had load averages of 40 to 270. All four tests passed once, on one lab, before `keeps_running` and the fixes for a silent
node. On the final code the plan, the upgrade and the rollback passed, with hosts that hold five guests each. The test with the lost host then
failed and was stopped before that host was lost, and Ceph's did not run. So the gain of the fixes for a silent node is shown only by their unit tests.

In that run `list` and `observe` gave no reply in 20 s for most hosts at once. I suspected the running processes, whose five minutes had just
ended, but a loop under uvloop replaced them without a hang. They were in state D in `rtnl_dumpit`, a netlink request that waits for a lock which all
network namespaces of the machine share. Steal time was 57 to 85%. hitless paused with the command's name, and the first time resumed by itself.
The script's Ceph upgrade ran beside it, and was stopped unfinished.

[The manual](../../docs/performance.md#libvirt-and-ceph) has the figures of the later runs, at load averages of 25 to 100:

| Run | Result |
|---|---|
| 1 | The script passed. hitless's upgrade passed, and its rollback **failed**: a new `undo` started libvirtd before its TLS socket. The rest was stopped. |
| 2 | The script and the three tests of libvirt passed. Ceph's **hung** in the deadlock below. It passed in 667 s after the fixed program had been run by hand on both nodes, so it does not count. |
| 3 | `make -j2 test-libvirt` passed, in 14.5 minutes. Whether its two nodes shared a group was not recorded. |
| 4 | At 299ee336 it passed in 15.5 minutes, at load averages of about 90. hitless lost 74, 96 and 114 pings in the upgrade, the rollback and the upgrade with faults, more than in any earlier run; the script lost 144. |

## The independent review

A second developer, also a model, tested the commands and the playbook from the manual, and compared them with Ceph's and libvirt's sources and notes.

| Finding | Shown by | Change |
|---|---|---|
| Reef creates `.mgr` with the default rule, whose failure domain is the host. Two nodes of one rack held its only group, each counted the other's `noout`, and both waited. Whether that happens depends on the order in which CRUSH's buckets were created. | The lab | The node with the higher OSD clears its flag until the other is done. A flag is still set before the check that permits a stop. |
| With two monitors, FileStore, or a pool whose `size` is its `min_size`, the upgrade stops only after its hold | Ceph's source and notes | `check-cluster` refuses them |
| Reef before 18.2.5 prints `inf` in `osd dump`, which is not JSON | Ceph's issue 66215 | It is read as null |
| A `keyring` in ceph.conf hides the keyring of `client.hitless` | Reading | Its path is explicit |
| `abortJob` fails if the migration has just ended, which was a blocker | libvirt's error codes | Ignored |
| A rollback started the TLS socket even where nobody uses it | Reading | It starts the enabled sockets |
| A command that prints without an end took 1.3 GiB of the leader's memory each second | `yes` | It is killed at 16 MiB |
| Under uvloop, a running command that exited at once raised RuntimeError instead of a blocker | `exit 3`, repeated | It is named |
| Sixteen hosts that hang held every process slot | Reading | Retries have their own slots |
| The playbook exited with 0 after an unreadable hosts.ini, and accepted one without `compute` | A byte order mark | Both fail with their cause. Ansible cannot read such a mark. |

These held: CRLF in hosts.ini, a directory with spaces and accents, and names that are addresses, numbers or mixed case. `$(id)` and a name of 75 characters are
refused. A guest's ID with NUL and escape sequences survives a takeover. The hosts.ini variants ran only through the playbook's local play.

## What did not help

QEMU pauses a guest once the rest of its memory fits 300 ms. I expected a first limit of 30 ms, raised after three rounds, to shorten the
pause of these idle guests. The longest gap between pings at 100 Hz, on a machine with a load average of 135:

| Limit | Gap |
|---|---|
| 300 ms (QEMU's default) | 497, 495, 493 ms |
| 30 ms | 643, 799, 1,501 ms |
| 30 ms, one connection | 397, 698, 1,206 ms |

That shows no gain, and the noise could hide one, so the change was dropped. Try it again on idle cores, or with KVM.

## Next

- Hyperconverged hosts: a role with guests cannot have the separate steps that monitors need.
- Metadata servers and gateways; a reboot of Ceph's nodes; pools and anti-affinity groups from a domain's metadata; copy ahead.
- The plan calls Ceph's checks "add to the schema" and "drop the old schema".
- Each listing of the members still asks every node agent, and each gate needs one.
