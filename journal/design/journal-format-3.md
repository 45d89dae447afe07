# Journal format 3 and snapshots

## Typed records beside a 0.2.1 standby

Five transitions were `ManualCommand` strings, so that an older server would replay them. While hitless upgrades itself, servers of
0.2.1 follow the journal, may lead again after a rollback, and their CLI reads the history.

| Option | Verdict |
|---|---|
| Rewrite the stored entries once | No rollback to 0.2.1 could read them. |
| Convert when an entry is decoded | The API would hand the new types to a 0.2.1 CLI during the upgrade. |
| **Convert in the replay; write the old form while the format is limited** | Chosen. History shows what is stored, and only `formats.py` knows the strings. |

A record that only informs, such as a phase, is omitted under the limit. Any other new record raises `FormatError` there. An operator's
command stays a `ManualCommand`: it is an audit entry under the command's own name, which the checker and `history --commands` read.

## Snapshots

A snapshot could be a stored format, with versions and conversions, or a cache. As a format it would allow truncation, but every field of the
state would be frozen. It is a cache: its key is a digest of the state's types and of hitless's version. It also stores the text of its last
entry, so a restore of any kind invalidates it without knowing of it. The price is one whole replay on each server after an upgrade of hitless.

The leader encodes its state, waits for the commit of that sequence, and saves it beside the appends, so no commit waits for it.

`python -m benchmarks.takeover --repeat-count 2`: real servers, one PostgreSQL without fsync, 1,088,016 entries, on 8 CPUs of a busy machine.
The time is from the leader's SIGKILL until another server answers `status`, and includes the lease of 3 s.

| | Seconds |
|---|---|
| First start, without a snapshot | 37.8 |
| The successor was started at the kill | 2.3, 2.2 |
| 2 s before it | 3.1, 3.4 |
| 40 s before it | 2.8, 2.6 |

The dashboard's follower still reads the whole journal after a start. It did not delay these takeovers beyond 3.4 s.

## A resume and the window

`resume` opened a new window of 8 h whatever the operator had chosen. Now a chosen window keeps its end, and once that has passed `resume` is
refused without `--window`. `apply --window 8h` cannot be told from the default, since `Policy` rejects unknown fields and 0.2.1 has to read it.
Format 4 has `is_window_chosen` for that (`test_chosen_window_of_the_default_length_does_not_start_again`).
