# Tests that were eased after they failed (partly open)

**Found by** a model's reading of the journal (K37).

| Test | What was eased | Now |
|---|---|---|
| `hold-finalize.toml` | It waits 7 s, not 0.2 s. | `hold-finalize-early.toml` is the first version, and [fails](../bugs/finalize-before-heartbeat-expiry.md). |
| `morrow-mixed.toml` | Two hosts in maintenance, short reboots, other fault times | `morrow-mixed-full.toml` is the first version, from Git. |
| The dashboard at 4,000 hosts | It limited CPU time, not latency. | It [limits both](../bugs/limits-on-busy-cpus.md). |
| `empty-primary-in-activation.toml` | Nothing asserted that the fault hit its window. | A test in `make chaos` does. |

The window between the last switch and the end of the activation lasted 0.24 s in one run, so a busy machine can miss it. That
assertion is therefore not in `make test`.

**Open.** `morrow-mixed-full.toml` has no passing run, and is expected to break the pause limits
[as `morrow.toml` does](../bugs/pauses-at-full-size.md). Its test in `tests/lab/test_open_bugs.py` **has not been run**, because the machine was
overloaded; the scenario loads.
