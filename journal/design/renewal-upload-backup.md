# Certificate renewal, uploads and journal backups

## Renewal

Contexts already reloaded their files at the next handshake ([preflight](preflight.md)). Reading each user of
a certificate showed what that left out:

| Gap | Fix |
|---|---|
| PostgreSQL was signalled when the certificate's time changed, so it never loaded a key that arrived later, and could not restart between the two | It reads a copy in the runtime directory, which the agent writes from verified contents |
| Any pair that loaded was used, even an expired one, or another node's | A handshake in memory, and a comparison of name and role |
| A new term, a first migration or a failure probe created a context from the files, so a half-written file failed it; for a term that ended the server | One copy of the contents for each process, from which every context is built |
| HAProxy needed a reload, which nothing checked | The node agent uses the runtime API |
| The preflight did not see the database's copy | The server reads it from a handshake with PostgreSQL |

Tried and changed:

- A watcher in each context, which verified the files by path. It left the third gap open, and the files could
  change between the verification and the load. The ssl module loads a key only from a path, so the contents pass through a memfd.
- Verifying the first contents at the start: 7.4 ms of CPU for a context instead of 2.1 ms, in every service's start. They
  are now verified at the first change, which is when their identity is needed.
- Replacing HAProxy's `ca-file` through the runtime API too. HAProxy 2.6.12 answers `Success!`, but rebuilds only the server contexts that
  also have a `crt`; the test of a new authority found that as HTTP 503. With `crt`, a later commit failed with `(null)Failed!`, and a
  loop of alternating changes ended the process, as in haproxy issue 3165. So only the certificate is replaced, and the
  preflight asks for a reload if the authorities differ.
- The suite replaces the authority instead of waiting for an expiry. That needs no clock, and is stricter: a process that kept any first
  file can connect to nothing. `benchmarks/certificate_renewal.py` waits for a real expiry, under the checker.

One run of that benchmark (`--lifetime 60`; 3 hosts, a busy shared machine) passed the checker: 15 certificates were truncated for 5 s
and renewed 36 s before their expiry. An upgrade with a drain, a killed primary and a killed leader began 16 s after it, and lost
none of 23,383 pings. A second run (`--lifetime 45`) passed too, with none of 24,825 lost. In the control (`--no-renewal`),
clients could not connect after the expiry, and the upgrade never started.

A process of 0.1.0 does not answer the diagnostics query, and its node agent did not record which certificate it loaded. A
finding for every such process would block the upgrade that replaces it, so there is none.

## Uploads

Sending the file to each server cannot be atomic, and misses a server that is down or replaced later. The journal's database already
has a quorum and fencing. Uploads have their own table, since the table of the upgrades' bundles is pruned and
must not change under a running upgrade. A file that differs from an upload is an error, as two files are: with either
preferred, an operator's corrected bundle could be ignored without notice.

## Backups

The commands use the database and not the operator API, because a damaged journal stops every server. A restore beside running servers
would be safe, as it raises the epoch, but their monitors and event streams follow sequence numbers, which go back. So it
refuses while the lease is renewed, which also guards against a restore on the wrong cloud's live journal.
