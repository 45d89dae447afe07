# Nodes read a bundle from each other

**Problem.** The leader sent every copy. The built-in cloud's bundle of 1.5 MB cost it 5 ms of CPU time for each node, so staging took 20 s at 4,000 hollow
hosts: half of that upgrade's target. A bundle of 500 MiB would put 1 TB on its link for 2,000 hosts.

| Option | Result |
|---|---|
| Smaller chunks, which stay in the cache and cause no page faults | The sender's CPU time for each node, two runs each: 5.1 and 4.8 ms with 2 MiB; 5.9 and 5.5 with 512 KiB; 6.3 and 6.5 with 256 KiB |
| Fewer copies in the leader | One of five is gone. The others are an estimated quarter of the cost, and TLS and the kernel the rest |
| LZMA | 1.02 MB in place of 1.46, and each node inflates more slowly. Not built |
| Only the differences to the previous bundle | The code is one deflated file, so any change rewrites it. Not built |
| **The leader names another node as each chunk's source** | Kept |

**The leader still orders each chunk.** So its [window](slow-is-not-dead.md) bounds the traffic on a slow link as before, a transfer resumes as before, and the
fallback is one line: the leader sends the chunk itself. A tree that the nodes build themselves would need all three again.

**A host is not trusted.** The reader verifies the digest and the signature as before, and after wrong data takes everything from the leader. It gives up after
2 s, whatever the progress. A source answers one read at a time, of at most 2 MiB, and only for a digest, which a node learns from the leader or from the bundle.
The sources of an upload that fails its digest leave the rotation. Before that, one damaged source of a bundle of 64 MiB made the leader send 82 of 200 copies (modelled in
`test_faulty_sources.py`). This is the only request that a node agent takes from another role than the orchestrator's.

**Slow nodes are no sources.** A node qualifies if its own chunks came at 1 MiB/s, and leaves the rotation after one slow or failed read. A higher threshold
would exclude every node behind a leader whose link is the bottleneck. After 16 failures in a row, as behind a firewall, the leader names a source for only one chunk in 128, until that succeeds.

The choice ignores racks and sites, so a remote site still receives one copy for each of its nodes.

## The hollow upgrade

`python -m benchmarks.scale upgrade --hosts 2000 --requests-per-s 2000`, alternated on an idle machine. The variants differ only in `MAX_FETCH_FAILURE_COUNT = 0`, and
both have the leader's [other changes](serial-path.md#the-node-agent-and-the-leader). Before those, one run took 34.8 s. No run paused, and no request failed.

| | The leader sends every copy | Shared |
|---|---|---|
| Staging, to the second | 10, 7, 7 s | 4, 3, 3 s |
| Upgrade | 29.2, 25.4, 26.3 s | 22.6, 22.0, 21.8 s |
| The three servers' CPU time for each host | 13.6, 11.9, 12.4 ms | 9.7, 9.8, 9.8 ms |
| Read p99 | 25, 25, 27 ms | **162**, 31, 25 ms |

The slow reads of that run came in its ninth second, after staging. In a run of 400 hosts, 372 chunks came from other nodes and no fetch failed.
Hollow hosts share CPUs, so with 1,000 of them on 8 busy CPUs staging took 12 s, as it did before.

The hosts' step now takes 15 of the 22 s, with the servers at 0.9 cores. Of a host's 240 ms, 135 pass before its switch, waiting for the cordons' batch and the journal. That wait was not traced.

**Earlier runs without shared staging, on a machine that lost CPUs:** 2,000 hosts took 95.3 s with 12 CPUs stolen. With 1.5 stolen, 4,000 hosts were staged in 20 s and
**paused after 53 s**, with over 1,000 done and the network nodes' step still running, and did not finish in the run's 170 s. Its blocker was not printed; the benchmark now prints it. 10,000 hosts were not run.

**Pauses under starvation.** `test_hollow_hosts` once had five pause records, with 8 to 12 CPUs stolen, and finalized. Its cause was not printed either, and an ordinary run
of 80 hosts had none. With 200 hosts on three CPUs, hollow hosts missed their heartbeats and the upgrade paused with `member_unreachable`. That is the likely cause, and is not proven.
