# Preconditions, causes and a restored journal

## Problem

`check` passed with an expired certificate, a full disk, a manifest without the hypervisor, or a bundle
on one server only. Each failed later, where the rollback needed the same broken thing. TLS errors
arrived as timeouts. `tests/lab/test_preconditions.py` reproduces each case on a running cloud.

## Decisions

**The node checks itself, from a summary.** Sending each bundle as a dry run would reuse the staging
code, but a bundle has 0.74 MB and opening it takes 14 ms of CPU, three times for each `apply` on every
node. The summary holds the manifest and the sizes; the node returns its release key, and the leader
verifies the signature once for each distinct key. One check took 17 ms (median of 30, load average 34 on
32 cores), of which 6 ms is the certificate. Space is allocated and not read from `statvfs`, which
misses quotas and read-only mounts.

**Certificates reload at the next handshake.** A signal or a timer would need wiring in every daemon. A
context that compares three `stat` results needs none, on asyncio, uvloop and blocking sockets. Loading
into the same context was rejected: OpenSSL cannot drop an authority, and a certificate that is copied
before its key would leave the context without a key.

**A refused client gets the alert.** In TLS 1.3 the client's handshake ends before the server has
verified it, and the event loops close the socket without flushing the alert. Raising
`SSLWantReadError` once makes them flush it. Checking the client's own certificate after a failure would
have missed an unknown authority and a skewed clock.

**A timeout quotes the process's last warning.** The alternative, a new supervision message, would be
unreadable to older node agents. A reserved query passes through them, and older services refuse it.

**Bundles are in the journal's database.** It is replicated and fenced already. Requiring equal files on
all servers would not have helped against a file that is overwritten during a pause.

**A restored journal is rebuilt from the cloud.** Continuing from the restored entries is wrong when the
cloud has been rolled back since: the journal says that the schema is expanded, and it is not. So the
progress is discarded, and the upgrade starts again, paused. A restore is recognized by a row that stores
the ID of the transaction that wrote it: a dump's row is written by another. The cloud's fence epoch was
rejected as a witness, because it is unchanged if no leader changed since the backup.

**Epochs grow by a factor of 16** while terms end with no successor. Steps of 1 need one term for each
lost epoch. Epochs from the wall clock would be immediate, but one clock jump would make every later
restore wait for that date.

## Wrong guesses

- "A node's release tells its platform." A network node that was rebooting at the restore still
  showed its old release, came back with the new kernel, and the rollback left that in place. No cordon of
  such a node is visible through the driver, so the next node of each role without guests counts as
  changing. `tests/orchestrator/test_recovery.py` found this.
- "`Address already in use` comes from the old API process." The node agent's descriptor store kept the
  removed component's listening socket.

## The other control nodes' daemons

The first check of the other nodes' HAProxy and server took their URLs from a new table, `daemon_urls`. It was empty in every
released configuration, so the default was unsafe. Each server now answers `GET /health` with its own probe of the API, and the
leader finds the servers in the journal's directory. That needs no configuration, and works for every driver.
