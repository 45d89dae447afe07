# Only the previous version runs beside this one

## Problem

0.2.1 ran beside 0.2.0 and 0.1.0, and took a database over from Patroni. That was 34 mentions in 29 files, four labs in the
serial part of the test suite, and known issues that no supported path could reach once a cloud had passed through 0.2.1.

## Decision

Code that *runs beside* 0.1.0 or 0.2.0 is deleted. Code that *opens what they stored*, or adopts what they started, stays: a guest
can outlive any number of upgrades. So the filter still honours the marker of a guest that ran under 0.1.0, and no longer sets it.
The shared set of UDP flows stays, because the frozen layouts of releases 1 to 4 name it.

`self pack` and `self replace` refuse the two versions. An operator may also have upgraded the daemons to 0.2.1 and never applied a
release that it built. A bundle does not say which version built it, so the preflight tells by two modules in its code. It refuses a
bundle of this version beside an older one than 0.2.1, and accepts one of 0.2.1, which is the remedy.

## Tests

- Two labs start from 0.2.1. One follows the changelog: it pauses, resumes and rolls back the upgrade of the daemons, finalizes it,
  and then takes the cloud to the newest release, back, and forward again. In the other, 0.2.1 pauses an upgrade after its first
  migration, and this version finishes it. They take about 90 s and 55 s on 8 CPUs of a shared machine.
- Two runs of the first lab failed for another cause than the change under test. In one, G1 reported a new PID without a migration. It was
  not reproduced; by the code, a guest that is deleted as its migration starts can get an idle process on the destination afterwards, which the
  checker now accepts. In the other, the load average reached 258, and commits stalled for up to 12 s, also while only 0.2.1 ran.
- The earlier stored files had one record of each type, and no real history. `tests/upgrade/record_stored.py` runs a commit's own
  lab and fixtures, and keeps what they write. Run it for each new release.

## Wrong guesses

- That the takeover of a paused operation showed that the servers can be replaced one by one. It passed while each server of 0.2.1
  was exiting at a `PhaseStarted` of format 3, since all were replaced seconds later. The lab now also returns them to 0.2.1. A leader
  omits that record until the fleet has its ID, and a paused operation does not force the ID while a node has 0.2.1.
- That only an older node agent refuses the usage query. Simulated and hollow hosts do too, and their soaks paused.
- That only an older network agent lacks a guest's sets when its flows arrive. Any agent can, for a moment.
- That a lab's decoder could import one module name from every bundle. The bundles of 0.2.1 have the earlier layout.
