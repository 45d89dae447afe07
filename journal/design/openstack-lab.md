# A lab with a whole OpenStack

## Problem

The driver was tested on Nova's fake virt driver with stubs for the other projects, which says nothing about
guests.

## Design

- Each node boots systemd on an overlay of a Debian 12 root, so a reboot is real and the units are an
  operator's. Eight nodes boot in 2 s; OpenStack takes 35 to 47 s, eight guests 41 s and hitless 37 s.
- The second versions of the native programs come from a Debian 13 root. `run-on-debian` mounts its `/usr` in a
  private mount namespace. A chroot would need a mount for each socket and state directory.
- QEMU is behind a wrapper, so that libvirt can change in place while QEMU changes only in a drain. The
  wrapper also removes 8 KiB of RAM, against the stale pages of `qemu-runtime.md`.
- The tests on fake Nova are gone. `test_driver` repeats those of an abort, a refusal and a dead guest; a failing
  cell and an operator's migration run only on the mock. The pin is read from the processes' environments, not from the broker's traffic.

## Failures

| Symptom | Cause | Change |
|---|---|---|
| `ceph` failed with EPERM in one of two starts | Unknown; authentication was off | cephx. Not seen since |
| Glance hung for 300 s in `rados.connect` | No `rbd_store_user`. The first guess, that Ceph was not up yet, was wrong | Set it |
| Neutron's API exited | uWSGI expands `%t` only in a configuration file | `uwsgi.ini` |
| An ACTIVE server had no network, twice, once without any upgrade | Its tap was PROMISC and down. Inferred: the userspace datapath rewrites the flags while libvirt sets IFF_UP | `keep-taps-up` |
| 12 and 9 lost pings, all in drains, often one for each of several guests at once | No packet socket had dropped any. Guess: each link change makes Open vSwitch flush and reload its routes (162 dumps on the destination) | A static route for the tunnels, a longer neighbour timeout, and Neutron's `port_security`, together |
| In the peer's order, every build failed for minutes | Nova 33's compute refused events as "in shutdown". Probably the script's second restart arrived during its start, which is not the peer's fault | The script waits for each RPC server |

## Runs

| Run | Result |
|---|---|
| `test_upgrade` 1 | Failed: 12 lost pings, one server without network. 609 s |
| `test_upgrade` 2, same code | Failed: 9 lost pings. 602 s |
| Peer's order 1, before its fix | 569 lost pings, 24 failed requests, 274 s |
| `test_upgrade` 3, after the changes above | Failed: 10 lost pings. 613 s |
| `test_stopped_compute` 1 | Failed: 7 lost pings. Its other assertions held |
| `test_rollback` 1 | Failed: 1 lost ping, with no migration. Its other assertions held |
| Peer's order 2 | 424 lost pings, 17 failed requests, 178 s |

The static route did not remove the loss. [Its two causes](../bugs/openstack-packet-loss.md) were found later.

## Runs after those fixes
A fifth compute made the stopped compute part of `test_upgrade`, which shares its cloud with `test_rollback`.
`test_upgrade` now drains without a reboot; the benchmark's `--reboot` keeps the other path.

| Run | Lost pings | Result |
|---|---|---|
| Benchmark with reboots and soaks of 15 s, on cores shared with another lab | 422 of 608,663 | Finalized in 1,301 s with no pause and no failed request; all soaks passed |
| Peer's order 3, on shared cores | 452 of 219,409 | 24 failed requests, 573 s |
| `test_driver`, three trials on Nova 33 in the benchmark's cloud | | Found [an abort that ends in ERROR](../bugs/openstack-wrong-answers.md), and two mistakes of the test |
| `make test-openstack` 1 | 0 of 427,863 | Passed in 24 min. The abort's fix arrived during it |
| `make test-openstack` 2 | 0 of 434,352 | Passed |
| `make test-openstack` 3, on a later main | 515 of 420,543 | **Failed** in `test_rollback`. `test_upgrade` passed with none lost; the second cloud did not run |
| `test_rollback`, `test_driver` and `test_canary`, after the change below | 0 of 87,734 | Passed |

In the benchmark's run, the clients' own ovs-vswitchd stalled for 1.15 s, and all ten guests lost pings in those
two seconds. The report lists only the first seconds with loss, so it does not exclude a later one. Inferred: the
packet socket of the clients' veth overflowed. From pass 2 on, they have a tap with a queue of 10,000 instead.

In run 3, three of five computes' ovs-vswitchd slept for the same 2.95 s, with no involuntary context switch, while
other labs raised the machine's load average to about 200. Only their six guests lost pings, and only then. Inferred:
their 5 s poll of port statistics waited for the RTNL lock, which all network namespaces share. The lab now turns
that poll off. A link change still takes the lock, and three consecutive passes remain to be shown.

## The load of the upgrade test

From another chassis, each VM gets 50 pings, two disk writes and one new connection a
second, and keeps two TCP connections. Clients without retries read from all six APIs, and follow tokens,
traits, images, volumes, ports and servers through their life cycles.

## Runs after the fixes of 0.2.1
All ran on a shared machine, at load averages of 35 to 140. The lab gained cinder-backup, backups by its clients, and
`ssh` between the first and the second group.

| Run | Result |
|---|---|
| The scripts of openstack/02 to /06, /10 and /11, before the holds in HAProxy | Passed |
| openstack/07, in the same lab | **No verdict**: [the cold move set the server to ERROR](../bugs/openstack-task-fails-drain.md) |
| `make test-openstack` 1: `test_messaging` | Passed |
| Its `test_rollback` | **Failed**: 30 backups, since the lab lacked a keyring for os-brick. None failed once that was added and the quota freed, before the rollback began. 0 of 121,457 pings lost |
| Its `test_upgrade` | Passed: 0 of 390,610 pings lost, 0 of 15,167 requests failed, 90 backups |
| `test_driver`, `test_known_issues`, openstack/07 and `test_canary`, in one lab | Passed, but the test of a long pause **showed none**: its stall ended before the last copy. It now lasts until the end |
| `test_rollback`, the test of a long pause and openstack/09, in a new lab | Passed: 0 of 110,620 pings lost, 0 of 4,330 requests failed, 21 backups. The pause showed |
| The copy of openstack/12, and openstack/08, in that lab | Passed |
| openstack/01, in that lab | Passed with no downgrade. One guest of the host **lost 1 of 2,311 pings** early in the switch, for an unknown cause |

## Runs after the fixes of the holds and the fence
These followed the fixes of [the holds](../bugs/openstack-holds-and-reboots.md) and [the fence](../bugs/openstack-fence-epochs.md), at load
averages of 10 to 190. `test_upgrade` reboots its three drained hosts again.

| Run | Result |
|---|---|
| `make test-openstack`: `test_messaging`, `test_rollback`, `test_upgrade` | Passed: 0 of 517,429 pings lost, 0 of 19,864 requests failed, 110 backups |
| Its `test_driver`, `test_known_issues`, `test_canary` | **Failed**: the test of a long pause timed out before its assertion. The test of an abort had left that server's migrations at 1 MiB/s, and now restores the speed. The other eight passed or showed their known issue |
| `test_driver`, `test_known_issues`, on a later main | **Five errors**: the tests' driver had the epoch 1, and a first leader no longer has. It now takes the server's. The three known issues showed |
| The tests of a reservation, an abort and a long pause, after both changes | Two passed, and the pause showed |
| openstack/02 to /11 | Passed |
| openstack/12 | **No verdict**: it ends its download only after the switch, which waits for the download and then pauses with the task's ID |
| Its copy | Passed. The importer was the second replica, so the run shows only that the first one waited for it |
| openstack/01, after /08 in one lab | **No verdict**: Nova refused its server, since the upgrade had already reached that host |
| openstack/01, in a new lab | Passed: no downgrade, and 0 of 3,944 pings lost |

Each test of `make test-openstack` has thus passed or shown its known issue on this driver, but not in one invocation.

## Runs on the final driver
These followed the fix of [a reload](../bugs/openstack-holds-and-reloads.md), at load averages of 10 to 35. The fix of
[the preflight](../bugs/openstack-preflight-during-first-drain.md) came later, and only the rows that say so include it.
The scripts' labs give glance-api a `stop_timeout_s` of 120, and defer the drained hosts for openstack/01 and /08.

| Run | Result |
|---|---|
| `make test-openstack`, before the fix of a reload | Stopped in `test_upgrade`, to start again with that fix. `test_messaging` and `test_rollback` had passed |
| `make test-openstack` | Passed in 26 min: 0 of 447,637 pings lost, 0 of 17,891 requests failed, 112 backups. The three known issues showed |
| openstack/01, /03, /04, /08 and /11 | Passed |
| A copy of openstack/12, whose importer is the first replica to switch | **No verdict**: a deferral during its drain failed the preflight |
| That copy with the deferral, and openstack/02 and /10, with the preflight's fix | Passed |
| openstack/05, /06, /07, /09 and /11, with the preflight's fix, at load averages of up to 68 | Passed |

## Runs with the joined steps
These followed [the last soaks](openstack-window.md#the-last-soaks) and the migration check, on 8 CPUs of a shared machine.

| Run | Result |
|---|---|
| `make test-openstack` 1, at load averages of up to 248 | **Failed** in `test_upgrade`: 975 of 328,718 pings, and one new connection. Its other assertions held, and `test_rollback` lost none. The second cloud did not run. |
| `make test-openstack` 2, at load averages of 30 to 65 | Passed in 28 min. `test_upgrade` lost 0 of 331,297 pings, and 0 of its 13,267 requests failed. The three known issues showed. |

Nothing was fixed between them. During the first, four labs of the defect catalogue saturated eight other CPUs. When its first loss began, two
hosts' ovs-vswitchd were blocked for 1.8 to 3.7 s with at most 15 ms of CPU time, while taps were added and deleted. That is the known stall, and is not fixed.

## The last runs
On 8 CPUs of a shared machine, at load averages of 70 to 125.

| Run | Commit | Result |
|---|---|---|
| `make test-openstack` 3 | 22a18c9a | The first cloud passed. `test_rollback` lost 0 of 91,159 pings. `test_upgrade` took 670 s, lost 0 of 328,945 pings with round trips of up to 312 ms, and 0 of its 13,209 requests failed. In the second cloud, the known issue of the slow destination **failed** in its set-up; the other nine had their expected results. |
| The second cloud, with a limit on that test's copy | 8e88ad75 | That test **failed** again, since it passed unexpectedly. The other nine had their expected results. |
| That test alone, with a stall of libvirtd | | It showed the known issue, with a round trip of 1.26 s. |
| Both commands of `make test-openstack` at once, on 8 CPUs each | b6f2c713 | Passed, and the three known issues showed. `test_rollback` lost 0 of 92,137 pings. `test_upgrade` took 638 s, lost 0 of 314,290 pings with round trips of up to 134 ms, and 0 of its 12,777 requests failed. |

Both failures were races of the test, in which hitless takes no part. In the first, the copy took 0.4 s and ended between two polls. In the second, the destination's
QEMU ran for 50 ms of each second, and the whole switchover of 21 ms fitted into one of those. The test now limits the copy until it has stopped the destination's
libvirtd, which has to resume the guest, and continues that 1 s after the source has paused. Its limit of 500 ms is unchanged.
