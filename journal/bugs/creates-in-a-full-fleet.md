# The first drains can cost a nearly full fleet some creates

**Open.** In the simulator, Morrow's fleet at 96% refused 7 and 1 creates on two of ten seeds, with the default reserve ([runs](../measurements/drain-targets.md)).
None was refused at 85% or 92%.

Seed 202 was traced. All seven were creates of 32 GiB in the first 10 minutes, while about 4,000 GiB were free in smaller holes. Without any upgrade, that seed refuses 21 in 2.5 hours, four of them at the same moments.
The other three are the canary's: drains keep [large blocks](../design/full-fleets.md#large-blocks) only while another host is about to return, and the canary has none.
The planner of 0.2.1 [refused 35](../measurements/earlier-bugs-check.md#new-expected-failures) in the first 75 minutes of that seed, so this is no regression.

[Copies ahead](../design/copy-ahead.md) hold further memory, and give it up within about 2 s. A faster burst of creates can be refused too; no run has shown that.

**Tried:** no early start while large blocks are short. It changed nothing at a reserve of 2%, and left 43 of 67 refusals at 1%.
**Not tried:** moving small guests to make large blocks before the canary.
