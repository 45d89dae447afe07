"""How a client of the database recognizes a forced election, which may have lost commits."""

# A forced election skips at least as many timelines, and an ordinary one at most two.
FORCED_TIMELINE_STEP = 100
TIMELINE_SQL = "('x' || left(pg_walfile_name(pg_current_wal_lsn()), 8))::bit(32)::bigint"
