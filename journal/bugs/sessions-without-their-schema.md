# A conductor used heartbeat sessions in a schema that has none

**Found by** model-run tests, `history/02` and `history/05`.

**How it showed.** A conductor of release 5 crashed in a loop without the expansion. After the restore of a dump from
release 4, every host stayed unreachable.

**Cause.** The conductor assumed its schema. Such a restore leaves the sessions' tables, but brings back the view
`member_status` that ignores them.

**Fix.** A session opens and renews only while that view depends on its table. Otherwise the conductor refreshes each
member's row, as release 4 does. The finds suggested the cap as the condition. That would give up sessions while the
hosts are switched, when a lost conductor costs most.

**Cost.** A catalog lookup with each renewal.

**Test.** `test_members_stay_reachable_in_a_schema_without_sessions`.
