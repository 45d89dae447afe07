# Corrected releases and the operator's signals

A correction needed a rollback and a second upgrade: three reboots for a host that had the new kernel.

**A replacement is a new operation from the original release.** Changing the target of the running operation was
rejected without being built: its waves and finished steps would have counted for a release that no canary had run.

- A node left in maintenance is suspended until its role's turn. Adopting it at once, as after a crash, would give the
  correction to up to a host limit of hosts before the control nodes and before any soak.
- Wrong guess: restore a failed node to the cloud's floor. Seed 23 of 40 in the property test returned a control node to
  release 1 under hosts on release 2. A node now returns to its own previous release.
- With two kernels, the correction's `undo` does not remove the first. A rollback runs each installed release's.
- The test of a failed canary found an older defect: the restore of a rebooted host waited in the drain planner for the
  end of the pause that its own failure had caused. An empty host now skips the drain.
- Drivers apply a schema step once under its name, so a changed step would silently not run. It is refused.

**Signals.** Alerts are read from the rules endpoint, since the list of active alerts passes a misspelled name. A failure
in a soak needs `resume`; otherwise an intermittent defect would pass by repetition. An alert that release 2 causes would
block its correction until the last node is switched, so signals that fail beforehand are excused until activation.
