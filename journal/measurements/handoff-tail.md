# The tail of a host's handoff since 0.1.0

**Question.** At Morrow's size a host's maintenance kept its median of 70 ms from 0.1.0 to 0.2.1, while its p99 grew from about 150 to 600 ms. In which step?

**Method.** `morrow.toml` with a quarter of the hosts, guests and rows, on an otherwise idle machine with 32 cores. The versions ran alternately.
Each host's time was split at its journal entries. Every run that finished passed.

| | 0.1.0 (`c6c4a59`) | 0.2.1 (`a0dbd42`) |
|---|---|---|
| Makespan, s | 10.4, 7.6, 9.1 | 11.4, 10.5, 12.1 |
| Maintenance p99, ms | 143, 94, 120 | 256, 248, 252 |
| Cordon and switch: median, ms | 38, 26, 32 | 35, 34, 37 |
| Cordon and switch: eighth longest of 100, ms | 65, 43, 59 | 81, 155, 118 |
| Sum of the gates, s | 2.3, 1.6, 2.1 | 1.9, 1.7, 2.4 |
| Sum of the gaps between hosts, s | 0.3, 0.2, 0.3 | 0.5, 0.4, 0.5 |

**The tail is in the switch, and there mostly in the network agent.** A second comparison, of 0.2.1 with `60e15c16`, read the node agents' logs. Its first four runs
exceeded their 120 s while the machine's host withheld 5 to 9 CPUs, so each version has one run: 12.9 and 11.1 s, with a p99 of 251 and 185 ms. That shows
no difference between them. The network agent was the last to serve in nine of their ten slowest switches:

| Switch | Compute and storage agents serve after, ms | Network agent, ms |
|---|---|---|
| The median one of 0.2.1; of `60e15c16` | 18; 24 | 31; 38 |
| The slowest of 0.2.1; of `60e15c16` | 24; 20 | 282; 215 |

**Wrong guess.** The baseline waits twice 250 ms for a silent guest, which matched the p99 at full size. A traced run had no such wait, and the gates and gaps are nearly unchanged.

**Not traced here** ([a later entry](../design/serial-path.md) has the causes): what the network agent waits for, and which commit added that. Its nftables and route changes take kernel locks that all hosts of a
one-machine lab share, so separate machines may not have this tail: there, [the switch's p99 was 182 ms and the gate's 372](time-table-1.md).
