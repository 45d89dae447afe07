-- The registry's tables, which are the same in every release.
CREATE TABLE version_state (
    singleton boolean PRIMARY KEY DEFAULT true CHECK (singleton),
    epoch bigint NOT NULL DEFAULT 1,
    cap integer NOT NULL,
    floor integer NOT NULL,
    contracted integer NOT NULL
);

CREATE TABLE leader_fence (
    singleton boolean PRIMARY KEY DEFAULT true CHECK (singleton),
    epoch bigint NOT NULL
);
INSERT INTO leader_fence (epoch) VALUES (0);

-- Written from NodeDescription when a member registers.
CREATE TABLE nodes (
    name text PRIMARY KEY,
    role text NOT NULL,
    agent_address text NOT NULL,
    rack text NOT NULL,
    pool text NOT NULL,
    memory_mib bigint NOT NULL,
    tunnel_address text NOT NULL,
    health_address text NOT NULL,
    migration_address text NOT NULL,
    migration_mib_per_s double precision NOT NULL,
    rack_uplink_mib_per_s double precision NOT NULL,
    removed boolean NOT NULL DEFAULT false
);

CREATE TABLE members (
    incarnation text PRIMARY KEY,
    node text NOT NULL REFERENCES nodes,
    component text NOT NULL,
    release integer NOT NULL,
    acknowledged_epoch bigint NOT NULL,
    exited boolean NOT NULL DEFAULT false
);
CREATE INDEX members_node ON members (node, component);

-- Lost in a failover, which only makes members look silent until their next heartbeat.
CREATE UNLOGGED TABLE heartbeats (
    incarnation text PRIMARY KEY,
    received_at timestamptz NOT NULL
) WITH (fillfactor = 30);

CREATE VIEW member_status AS
SELECT members.*,
       NOT exited AND coalesce(received_at > now() - interval '5 seconds', false) AS reachable
FROM members LEFT JOIN heartbeats USING (incarnation);

CREATE TABLE fenced_incarnations (incarnation text PRIMARY KEY);

CREATE TABLE schema_progress (
    release integer NOT NULL,
    step text NOT NULL,
    done boolean NOT NULL DEFAULT false,
    next_key bigint NOT NULL DEFAULT 0,
    last_key bigint NOT NULL DEFAULT 0,
    PRIMARY KEY (release, step)
);

-- What converts a release's stored data when its cap is lowered; saved by its expand steps.
CREATE TABLE downgrades (release integer PRIMARY KEY, statements text NOT NULL);
