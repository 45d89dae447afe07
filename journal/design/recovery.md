# Recovery from headers on the nodes

## The problem

After a restore, 0.2.1 inferred the lost upgrade from the members' releases, the order in which bundles were saved, the cap, and `verify`
commands. The static driver had a second mechanism, replicas of its state, with its own revisions and fleet ID. Each fix to one guess broke
another: `journal/bugs/` has over a dozen entries about it, and five stayed open because two histories looked the same. One was a wrong answer: a
new fleet took the release of a node that had come from another fleet. Every replica also listed every node, so one schema step at
10,000 nodes would have sent about 1 GB (an estimate).

## The protocol

A header is a pure function of the journal's state (`model/headers.py`), stamped with the epoch and sequence of the last entry.

| Question | Answer |
|---|---|
| Has the journal lost entries? | The replay keeps each epoch's last sequence. A header beyond that is from a lost entry. This is Raft's log matching. |
| Which header is right? | The one with the greatest position. An epoch is at least the Unix time, so a later history outranks an earlier one. |
| Can a recovery miss an effect? | W = min(5, half of the nodes) store the fleet's part before each effect, and a recovery leaves fewer than W unread. |
| Whose fleet is an empty journal? | That of all nodes, if they agree. Otherwise the operator decides, with a backup or by deferring hosts. |
| What if a node loses its disk too? | Each header names the three nodes whose install preceded its own. |

Proxies around the driver and the node client write the headers, so the executor has no call for it and cannot omit one.

## Options

| Option | Requests for one fleet-wide step at 10,000 nodes | Verdict |
|---|---|---|
| Every node, as the replicas did | 10,000, and each hung node delays the step by 4 s | No |
| A majority | 5,001 | Simple, but on the critical path about 20 times in an upgrade |
| Five witnesses, with five spare ones called at once | 10 | Chosen. A recovery tolerates only four silent nodes, and waits for a deferral beyond that. It is rare, and pauses anyway. |

- **The header inside each step's request** would save a round trip and a sync. `NodeRequest` is strict, so an agent of 0.2.1 would refuse
  the step. A separate call is skipped when the node's part is unchanged, which it is for every switch without a reboot.
- **The header in `node-state.jsonl`**, as version 2 of that file, was the plan. An agent of 0.2.1 refuses such a file, so a node could
  not return to it. `header.json` has its own version, and the old agent ignores it.
- **The majority's fleet ID** for an empty journal needs no operator after a lost database, but is the wrong answer again when most nodes of
  a new fleet were moved.
- **Keeping the journal's progress** when no header is ahead of it would avoid the pause after a harmless forced election. Cordons and
  migrations have no header in the built-in cloud, and stored journals replay `JournalRestored` as a discard, so it was not built.
- **SQL steps in the schema table.** The built-in cloud records a step in the transaction that applies it, which no journal can match.
  The table therefore holds the steps that are commands, those of the static and the OpenStack driver.

## Cost

Simulated: an upgrade without reboots, then the loss of the whole journal at its hold. The CPU time includes the simulator's, and is from one run.

| Hosts | Headers saved up to the hold | Saved from `finalize` on | Read until the upgrade is adopted | CPU time of that | Largest header |
|---|---|---|---|---|---|
| 100 | 100 | 225 | 105 | 0.01 s | 1,057 B |
| 1,000 | 100 | 1,135 | 1,005 | 0.07 s | 1,058 B |
| 10,000 | 100 | 10,135 | 10,815 | 0.84 s | 1,059 B |

An idle leader saves none, and reads at most 128 a minute. The replicas cost two requests for each node and minute.

The code did not become shorter: the change added 2,029 lines of source and deleted 1,690. The inference and the replicas went, but the
header's types, the conversion of 0.2.1's files and the witnesses came, and OpenStack and the built-in cloud gained what only the static
driver had.

## The model test

`tests/orchestrator/test_random_restores.py` draws a history of commands, an earlier state of the journal, of the cloud and of one node's header, and up to six
silent hosts. It then follows the runbook, and requires that no node switches to a rejected release, no undo follows a contract, the operator's cordons remain,
and the operation ends. It found three bugs:

- A leader on an old disk cordoned a host before it noticed the loss, and the recovery took that cordon for a reboot in progress, after the contract.
- A new leader repeated a backfill on a restored cloud before its first read of the version. Each step of the cloud, and a term's first step on a node, now reads it.
- A cloud from an earlier attempt's hold passed for the present attempt's activation.

Of the seeds 0 to 2,999, all pass but 2,854. There, a leader on an old disk wrote headers while the six hosts with later ones were silent. That ends in the pause for
diverged histories, whose remedy the model lacks.

It has the simulated driver only, so it does not cover the schema table or an upgrade of hitless itself. It omits what no version shows: a restore of the cloud alone that
keeps the version, or that falls into a correction. There, the upgrade goes on without its expansion.

## What failed

- A leader on an old disk must read the witnesses before it writes to any node. Otherwise its own header, of a later epoch, outranks the truth.
- A node that was silent during a recovery looked like a second history when it returned with only a cordon. Only a different release,
  operation or schema run counts now.
- The first version restored the progress of any maintenance. The seeded model test found a host whose switch in place then counted as a
  finished drain, and which was installed with its guests. Progress now counts only for a reboot of an empty host.
- Two more reboots were repeated until seeded restores counted them: that of a node which was down during the recovery, for which the leader now
  waits, and each one of a rollback. A maintenance that has failed or has changed its target still starts again.
- Found by reading: a node's old disk could bring back a lost header that an earlier recovery had read, and with it an old cordon. And a fleet built
  from another's backup kept that ID, so a moved node would have looked like lost entries. It now gets its own.
- Registering the fleet at the first start would have ended the standbys of 0.2.1 during a replacement by hand. It waits until no agent has
  that version, or until the first operation.
