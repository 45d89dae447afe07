# The check as a new user

A model that had written none of the project started from the README, on a clean clone, in a
100×40 terminal. It ran the demo and the tutorial before it read any source. The machine had 32
cores and was shared, at a load average between 30 and 500, so the times are not benchmarks.

## The demo and the tutorial

`make setup` took 14 s with the Debian packages present, and `make demo` passed in 25 s. Under
`taskset` on two cores, which other labs also used (load average 30 to 80), it did not always pass:

| Demo | Passed | Wall time | Failures |
|---|---|---|---|
| 4 hosts, 20 guests, 30 requests/s | 0 of 1 | | Resets, and `member_unreachable` pauses |
| 3 hosts, 12 guests, 20 requests/s | 2 of 4 | about 50 to 60 s | Resets and timeouts; a pause of 341 ms |
| 3 hosts, 6 guests, 10 requests/s, half the creates, fast pings every 20 ms | 5 of 6 | 51 to 57 s | A pause of 224 ms |

The second row used 82 and 97 CPU-seconds in two runs: 1.2 cores in the warm-up, and both cores
during the upgrade. The third row's changes were not measured separately, and no run had two idle
cores. No limit of the checker was changed.

Plan, straggler, capacity pause, rollback, upgrade and finalize all worked, and a ping every 50 ms
lost none of 3,012 packets.

| Finding | Change |
|---|---|
| The tutorial's `awk` read the wrong columns, so it stopped no process. | Corrected. `tests/cli/test_tutorial.py` runs the page's commands. |
| The capacity pause said "uncordon one", and nothing showed which. | The remedy names `host list` and `host uncordon`. |
| The demo printed `pass`, and nothing about promises. | A row says so, and where they are listed. |
| A rollback plan said that a removed feature "starts at activation". | Removed. |
| `lab inventory \| head` printed a broken pipe error. | It uses the CLI's common error handling. |

## Input

Each documented command ran against a lab, and its exit code and JSON were compared with the
reference. The scenario, configuration, token, plan and manifest files were also rewritten in about
200 ways (line endings, byte-order marks, case, empty values, types).

| Input | Before | Now |
|---|---|---|
| `--window 8` | A window of 8 seconds | Refused: it has no unit |
| `--throttle` with a misspelled pool | Accepted, with no effect | Refused, with the pools listed |
| A token, password or saved plan with a byte-order mark | The mark was taken as content | Read; `read_secret` reads every secret |
| An `http://` server URL, or a `token_sha256` that is no digest | Accepted | Refused |
| `role = "Host"`, or an empty name | Accepted; the role selects no component | Refused |
| A missing certificate | The error had no path | It has |

`--soak 5` and `--timeout 60` still mean seconds, as in `sleep` and `timeout`.

The example scenario did not reach its own `final_state`, in two of two real runs. Its general pool
had 384 MiB free, and a drain needs 256 MiB and a reserve of about 40. Creates take 8 MiB/s, so the
slack is gone about when the warm-up ends, and `insufficient_capacity` is the right answer. Draining
first in the last wave was enough for the simulator on three of six seeds, and not for the lab. The
example's hosts now have 320 MiB, and it passed its one real run.

## Installation

The demo ran from `/` out of a wheel (Debian's Python 3.11) and out of a `git+file://` install. With
pyenv's Python 3.13 under `/root`, Patroni exited with 127: the `postgres` user cannot follow the
venv's link into `/root`. Each node now mounts the base installation as well. An ambient
`CAP_DAC_READ_SEARCH` would have been shorter, but PostgreSQL would inherit it.

The deployment guide could not be followed: it had no files for Patroni and etcd, no separate
authority for etcd, no guest program, and did not remove Debian's own PostgreSQL cluster.
`tests/deployment` now runs the guide's blocks on nine machines, each a real systemd 252 on a
copy-on-write root. It copies the package in place of `pip install`, and its upstream router has
static routes. Certificate renewal and a reboot under systemd were not exercised.

The `systemd` switch method had one defect. A release that crashes at its start uses up the unit's
start limit, so systemd refused the restore and the service stayed down. The node agent now runs
`reset-failed` first. `KillMode=process` does not apply to `systemctl kill`; the guide warns of it.

## Guards

The security page said that a host drops a guest's packets to the management network. It does not:
they leave through the upstream router, which must drop them. The page and the guide now say so.

Seeded mutation of valid input found three defects: a netlink message of length 0 looped for ever,
an unreadable supervision message left its connection open, and deep nesting in the node state
raised `RecursionError`. Only the kernel and root write those inputs.

## The dashboard

`docs/dashboard.png` shows a real lab of 40 hosts with 12 drains. The page's reply was recorded there
and drawn again after these fixes: larger, numbered cells for a small fleet; each node's activity; one
remedy for each reason; and a sentence that read as "release 1. 68". Its red line is a probe that
failed while the lab started, 3.8 s before the upgrade. At 4,000 hosts (a constructed reply) the fleet
takes about 310 px of height, and single unreachable hosts stand out.
