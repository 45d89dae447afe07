# Deployment from one inventory

**Problem.** At 409 nodes the guide took about 3,000 shell lines and 831 edited files, with a clone and a compiler on
each node. The lab wrote the same files with its own code, and the two had drifted: the example `haproxy.cfg` lacked the
lab's `errorfile` rules, so a real deployment answered a failed API process with HAProxy's HTML 502, and not with the retryable
error that the lab's runs had checked.

## Decisions

| Question | Chosen | Instead of |
|---|---|---|
| Who renders the files | Python, into the daemons' own configuration types, which the lab shares (`deployment/site.py`, `proxy.py`) | Jinja templates in the role: a third copy of the logic, without validation |
| Which keys are written | None that has its default | All: the services of an older bundle refuse a newer key |
| How files reach a node | One module call with digests, and a second with the stale contents | `copy`: two round trips for each of 9 to 30 files, and no way to refuse before the first write |
| Where dangerous changes are refused | On the node, against its present files | In the generator, against its last output. That knows nothing of a cloud installed by hand, of a second directory with other keys, or of two swapped addresses |
| How a restart is remembered | A marker in `/run`, written before the file and removed after the restart | Handlers, which a failed run loses, after which the file no longer differs |
| Database settings | Only with `--restart-database`, through `database release` | A restart at each change. A restarted member is no voter until it has caught up |
| Creating the databases | Only with `--new-cloud` | Whenever they are missing: after the loss of all control nodes, hosts would meet an empty cloud |
| Debian's PostgreSQL cluster | Prevented, or refused | `pg_dropcluster`, as the guide did. A role cannot know that it is empty |
| Later versions of hitless | Left to `hitless apply` | Moving the link `current` in the role, without gates or rollback |
| Subnets in the inventory | None; the role checks that each machine has its addresses | A network for each rack, which would repeat what the machines know |

The role keeps the layout of the released guide, so a cloud from it keeps its authority and its certificates.

## Measurements

On 8 CPUs of a machine that other work kept at a load average of 60 to 90, so all are upper bounds.
`python -m benchmarks.deployment`, three runs each:

| `deploy generate` | First run | Unchanged | One more host |
|---|---|---|---|
| 410 nodes | 1.5, 2.3, 2.7 s | 1.2, 1.2, 1.2 s | 1.3, 1.1, 1.2 s |
| 4,010 nodes | 27.8, 12.4, 10.3 s | 3.3, 3.5, 4.0 s | 3.5, 4.4, 3.8 s |

An earlier series, which deleted each output before the next run, took 30, 31 and 49 s for the first run at 4,010 nodes. A
profile put three quarters of the time in `open`, `mkdir` and `symlink` on ext4; on tmpfs it took 8.9 s.

The role installed 8 empty nodes in 53 to 80 s, and ran over them unchanged in 6 s. For Morrow's size there is only a
hollow figure: an unchanged run over 409 names, 403 of them aliases of two hosts, on the same CPUs as those hosts.

| Role | Time | Names that finished |
|---|---|---|
| All tasks in one file: 12 skipped on each host | Stopped at 200 s | |
| Seldom-run tasks in included files: 3 skipped | 143 s, 90 s | 347, 344 |

The other names were "unreachable", which understates the time by up to a sixth. The cause is the aliasing, which puts 25 sessions at once on
one connection to Dropbear: plain `ssh` then exits with 255 in 139 of 1,500 calls, and in none of 877 sequential ones. The role was not timed at
4,000 hosts, where `--limit` is the way to add one.

## Tried once, outside the test suite

- A running cloud from the previous guide, with a guest under pings, got an inventory. `--check` named the two settings that the
  inventory lacked. The real run replaced the servers, the node agents and HAProxy's worker, and no service, guest or PostgreSQL. All 1,970
  pings were answered. It also showed that a file with only a new comment asked for a database restart; TOML is now compared parsed.
- With one control node down, a host was still added, and `--restart-database` restarted nothing.

The test's machines have no APT source and log in as root, so nothing has run the role's `apt` task or `sudo`.
