# The dashboard's evidence, failover and commands

A trial in a browser found about twenty faults. They had five causes.

| Cause | Symptoms | Design |
|---|---|---|
| Evidence lived in one leader's memory, or was cleared by any new operation | Failed probes vanished with the leader, and pauses with a rollback | Probes have a table. Pauses and the analysis come from the journal, and last until the next upgrade. |
| The page trusted its last answer until a request failed | Frozen data looked current for 10 s | A timer shows the data's age, whatever the requests do. |
| The page knew one server | It stayed stale while that server was down | It asks every server once its data is 2 s old. |
| Panels counted different sources at different times | Counts disagreed | One list of nodes, computed with no await between it and the status. |
| Each refresh replaced the DOM | Lost selections; details that never refreshed | A keyed update that changes only the differing characters. |

## Where the probes are stored

| Option | Verdict |
|---|---|
| Journal records | Rejected. Format 1 has none, so evidence would stop during hitless's own upgrade, and every takeover would replay two records a second. |
| A row for each probe | Rejected: 170,000 rows a day, and a range query at each refresh. |
| Every server probes into its own memory | Rejected: the servers' counts differ, and restarting all of them loses everything. |
| A table of at most 800 merged intervals | Chosen. An older server ignores it, and the lease's epoch fences the writes. |

The earlier merge joined the closest samples, so after an idle month a sample would have spanned over an hour,
also the newest. The cost of a merge is now its duration divided by its age. The page shows only stored samples.
A leader whose lease has expired in a database outage keeps probing, and stores the results afterwards.

Failures before the API's first answer ever are not stored, which removes a new lab's start-up error. The page
still says that the API fails, and the Prometheus counter includes them.

## Migration pauses

No component reported them. A new field would have changed four released formats: the hypervisor's report, the
`migrations` row, the journal, and the OpenStack driver's state, which embeds `Migration`. All four have a free-text
`detail` that a completed migration left empty, so it now carries `pause_ms=NUMBER`. The source stops its clock at
the destination's first reply after the decision. Stopping it at the decision would omit the delivery and the resume.
In a lab of 20 hosts, 20 of 20 migrations reported a pause.

## Measurements

All ran on 8 CPUs that another lab shared.

- The APIs stopped for 14 s: 22 of 45 probes failed. The leader, which was also the page's server, was then stopped
  with SIGSTOP. The warning appeared after 2.4 s. The successor showed the same 22 failures, and a gap of 3.3 s.
- In that run the page was current again only after 7.9 s. The successor was still forwarding the page's request to
  the hung leader, and the page sent one request at a time. It now sends another after 1.9 s.
- 4,000 idle hosts in an in-memory driver, through a follower: a snapshot took 29 to 510 ms in six runs, and opening
  a node 131 and 210 ms. A seventh, at a load average of about 100, took up to 888 ms and 2,080 ms, and failed the
  test's limit of 1 s. The test therefore limits the CPU time of a refresh, which is 0.22 to 0.25 s for both servers
  and the page together. Drawing 4,000 cells again takes 28 to 76 ms.
- Not measured: an upgrade of 4,000 hollow hosts. That lab lost its database connection during its setup on the loaded machine.

## What failed

The API fuzzer hung once the new routes had changed its random sequence. It had removed a running host as powered
off, and each later command for that host waited 60 s for a gate. It now removes only an absent host.
