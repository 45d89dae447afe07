# The storage agent's state across releases

**Problem.** The state file changes format in each release, and release N must start on whatever N+1
left, though it cannot read that format.

| Option | Outcome |
|---|---|
| N+1 converts back when it stops | Fails when N+1 has crashed, the usual reason for a rollback |
| Start empty and resynchronize | Works, but forgets the writers until a conductor answers |
| N+1 writes both formats until contract | Chosen. A second synced file for each attach and detach |

The older format is written first, and a save deletes the files of unknown newer versions before it
changes anything. So the newest readable file has every acknowledged change, with no sequence number.
The conversion runs after `start` returns (0.4–0.7 ms in a lab), because the older file stays valid.

## Wrong guesses

- **That nbdkit's `share=true` admits a second client.** Version 1.32 has no such option, and takes
  unknown ones as variables for its command. Verifying an export at a migration's destination failed
  for as long as the source used it, and the drain hung. Tests missed it, since an idle guest has no
  connection. The lock is a useful guard, so only a guest's first start opens the export now, and a
  destination that cannot prepare aborts after 10 s.
- **That a state directory is lost only with the process.** Emptied under a running agent, it failed
  every save. The agent now recreates it, and compares its files with its memory every 30 s.
