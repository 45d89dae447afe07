-- The services of hitless 0.2.1 create these tables when they start, in every release. So they may
-- exist, a rollback keeps them, and a new cloud of an earlier release gets them too.

-- One row, which the first control service inserts. See services/store/history.py.
CREATE TABLE IF NOT EXISTS database_history (
    singleton boolean PRIMARY KEY DEFAULT true CHECK (singleton),
    identity text NOT NULL,
    timeline bigint NOT NULL,
    base_revision bigint NOT NULL DEFAULT 0,  -- Of the last rebase.
    is_recovering boolean NOT NULL DEFAULT false
);
CREATE TABLE IF NOT EXISTS history_clock (
    singleton boolean PRIMARY KEY DEFAULT true CHECK (singleton),
    tick bigint NOT NULL
);

-- What waits for the hosts' reports after lost commits.
CREATE TABLE IF NOT EXISTS unverified_volumes (id uuid PRIMARY KEY);
CREATE TABLE IF NOT EXISTS unverified_hosts (
    name text PRIMARY KEY,
    volume_ids uuid[]  -- Those of its unlisted guests. NULL until it has reported them.
);
CREATE TABLE IF NOT EXISTS unverified_exits (id uuid PRIMARY KEY, host text);

-- See services/api/response_quota.py.
CREATE TABLE IF NOT EXISTS response_usage (
    tenant text PRIMARY KEY,
    byte_count float8 NOT NULL,
    updated_at timestamptz NOT NULL
);

-- See compat/release_names.py.
CREATE TABLE IF NOT EXISTS release_names (
    field text PRIMARY KEY,
    format_version integer NOT NULL,
    release text NOT NULL
);
