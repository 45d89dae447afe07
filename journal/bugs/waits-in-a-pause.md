# Waits inside a pause, and loops without an end

## The decision's sync
A stall of the source's system disk was a pause of the same length. The sync had been thought necessary against two
running copies. But a power loss ends the source's copy, so only the hypervisor's own death needs a record, and a file
in the runtime directory does that. A bounded wait for the sync was rejected: sending first can only help a guest whose
source is about to lose power. The sync now follows in the background.

A source that lost the record reports an abort although the destination may run the guest. The conductor ignored the
destination's report until the source had finished, and that report is sent once. It now accepts it in any order.
Repeating every report at each phase was the alternative; each would take the ledger's lock.

Two more waits were in the same pause. A log line was written, on the event loop, between the decision and its delivery; a
thread writes the log now. Marking the guest as departed takes the nftables lock, and now has a timeout.

## The NBD fence
nbdkit 1.32 with eight threads sent its FIN after a truncated request while an earlier write still ran, in each of three
cases. Counting replies would not survive a crash. So the stream never ends inside a request: a live client sends the rest,
and the send buffer's limit is so high that the kernel takes each request whole.

After an outage of 7.5 s, a write waited 6 s more for TCP's backoff. A permanent `TCP_RTO_MAX_MS` of 1 s was rejected, from
the logic of `tcp_probe_timer`: 15 unanswered window probes end a connection, which would skip the fence after 15 s. The
limit applies only while data is unacknowledged.

## QEMU
`cont` was repeated for ever in a run state that only a reset leaves. Such a process is now killed. A new process that
hung before the old one had stopped the guest blocked the replacement for ever; it now has 5 s.

Wrong guess: a replacement that starts during a storage outage would stop the whole guest. The new process does not finish
its start then, so the guest is never stopped, and the guard written for it was removed.

The accelerator is asked from a stopped QEMU, once for each hypervisor process. Parsing the options cannot see a fallback
from KVM. A replacement keeps the RAM size of the running process.
