# Guests in the static driver

## The problem

The static driver saw no guests, so an operator with libvirt or Proxmox got no drain planner without writing a driver: a dozen methods, durable
reservations and fencing. Only four things differ between hypervisors: listing, starting, observing and cancelling.

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| Where do the commands run? | On the leader | On the node, from the manifest: a step there takes no argument, keeps only the last 4,000 bytes of its output, costs two syncs, and waits for the node's other steps. A cancellation would also need the source's agent. |
| How do they get names? | JSON on the standard input | Placeholders in arguments: a guest named `--help` becomes an option, and most wrappers are shell scripts. |
| Who decides the outcome? | The listings of both hosts | `observe`: the command would have to remember migration IDs, and a wrong "completed" would hide a guest from the drain. |
| Is `start` repeated after a takeover? | No. It aborts after one command timeout, and the planner reserves again. | A repeat needs an idempotent command. |
| How fresh is a listing? | Fresh for a reservation, a reboot and a gate; up to 30 s old otherwise | Always fresh: the planner reads all hosts twice a second, which would be one process for each host each time. |

## Limits

The driver's tests use a mock hypervisor. `deploy/libvirt/guests` first checked that the contract fits a real one: two daemons of libvirt 9.0 in their own mount
and UTS namespaces, with TLS and idle guests of 256 MiB. An upgrade emptied both hosts in four migrations. A migration outlived its start
command and a change of leader, another was cancelled, and a name conflict aborted one with libvirt's message. The first cancellation came too
late, since a guest of zero pages migrates at once; the second run filled 12 MB. At a limit of 1 MiB/s, four connections sent 12.6 MiB in 5 s.

Writing it showed that a busy guest's `copied_mib` grows forever, so the planner's timeout never ends its migration. Hence `max_copy_ratio`.

Each reservation, start and end rewrites one document with the last 200 migrations.

## Commands that keep running

With libvirt's binding, a process start dominated each request. CPU time on a server of the libvirt lab, over TLS, for a host with two guests,
in three alternating runs of 20 processes and of 200 lines:

| | A process for each request | `keeps_running` |
|---|---|---|
| `list` | 132, 138, 143 ms | 6.1, 7.4, 7.6 ms |
| `observe` of an ended migration | 138, 148, 143 ms | 11.6, 12.1, 11.6 ms |

Computed from that, 2,000 hosts and 48 migrations would need 23 cores of the leader, and need about 1.6. Connections are not cached: each of 16
processes would hold one to every host, and would have to notice reboots. `start` and `cancel` are rare, and stay single processes.

A stray line would shift every later reply, and give one host another's listing, so that a host with guests could reboot. Hence the
`request_id`. It is an option because a command that reads until the end of its input would hang.

[The libvirt lab](libvirt-and-ceph.md) found three more defects of the driver.
