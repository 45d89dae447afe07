# A lab with a whole OpenStack

## Problem

The driver was tested on Nova's fake virt driver with stubs for the other projects, which says nothing about
guests.

## Design

- Each node boots systemd on an overlay of a Debian 12 root, so a reboot is real and the units are an
  operator's. Eight nodes boot in 2 s; OpenStack takes 35 to 47 s, eight guests 41 s and hitless 37 s.
- The second versions of the native programs come from a Debian 13 root. `run-on-debian` mounts its `/usr` in a
  private mount namespace. A chroot would need a mount for each socket and state directory.
- QEMU is behind a wrapper, so that libvirt can change in place while QEMU changes only with a reboot. The
  wrapper also removes 8 KiB of RAM, against the stale pages of `qemu-runtime.md`.
- The tests on fake Nova are gone. Their direct calls of the driver (aborts, a failing cell, dead guests) now
  run only on the mock, and the pin is read from the processes' environments, not from the broker's traffic.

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

The static route did not remove the loss. [Its two causes](openstack-packet-loss.md) were found later.
