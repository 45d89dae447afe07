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

-- Volatile, so the epoch is read with a snapshot from after the lock is granted.
CREATE FUNCTION hold_leader_fence(lock_key bigint, own_epoch bigint) RETURNS void
LANGUAGE plpgsql VOLATILE AS $$
DECLARE
    newest_epoch bigint;
BEGIN
    PERFORM pg_advisory_xact_lock_shared(lock_key);
    SELECT epoch INTO STRICT newest_epoch FROM leader_fence;
    IF own_epoch <> newest_epoch THEN
        RAISE assert_failure USING MESSAGE = format(
            'epoch %s is not the cloud''s current epoch %s', own_epoch, newest_epoch);
    END IF;
END $$;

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

-- One round trip, since each host's maintenance waits for it. In a volatile function each statement
-- takes a new snapshot, so the state is read after the lock is granted.
CREATE FUNCTION register_member(
    lock_key bigint, new_incarnation text, node_description jsonb, new_component text,
    new_release integer, sole boolean,
    OUT epoch bigint, OUT cap integer, OUT floor integer, OUT contracted integer, OUT refusal text
) LANGUAGE plpgsql VOLATILE AS $$
DECLARE
    new_node nodes := jsonb_populate_record(NULL::nodes, node_description || '{"removed": false}');
BEGIN
    PERFORM pg_advisory_xact_lock_shared(lock_key);
    PERFORM pg_advisory_xact_lock(hashtextextended(new_incarnation, 0));  -- See retire_member.
    SELECT s.epoch, s.cap, s.floor, s.contracted INTO STRICT epoch, cap, floor, contracted
    FROM version_state s;
    IF EXISTS (SELECT FROM fenced_incarnations WHERE incarnation = new_incarnation) THEN
        refusal := format('incarnation %s is fenced', new_incarnation);
        RETURN;
    ELSIF new_release NOT BETWEEN floor AND contracted + 1 THEN
        refusal := format(
            'release %s is outside the admitted range %s to %s', new_release, floor, contracted + 1);
        RETURN;
    END IF;
    IF NOT EXISTS (SELECT FROM nodes WHERE name = new_node.name AND nodes = new_node) THEN
        INSERT INTO nodes SELECT new_node.* ON CONFLICT (name) DO UPDATE
        SET (name, role, agent_address, rack, pool, memory_mib, tunnel_address, health_address,
             migration_address, migration_mib_per_s, rack_uplink_mib_per_s, removed)
            = ROW(excluded.*);
    END IF;
    WITH replaced AS (
        DELETE FROM members WHERE sole AND node = new_node.name AND component = new_component
        AND incarnation <> new_incarnation RETURNING incarnation
    ), forgotten AS (
        DELETE FROM heartbeats WHERE incarnation IN (TABLE replaced)
    ), first_heartbeat AS (
        INSERT INTO heartbeats VALUES (new_incarnation, now()) ON CONFLICT DO NOTHING
    )
    INSERT INTO members (incarnation, node, component, release, acknowledged_epoch)
    VALUES (new_incarnation, new_node.name, new_component, new_release, epoch)
    ON CONFLICT DO NOTHING;
END $$;

-- The lock waits for a registration that the process sent before it exited. That registration has
-- passed the fence already, and would otherwise commit a member that nothing retires.
CREATE FUNCTION retire_member(node_name text, old_incarnation text)
RETURNS void LANGUAGE plpgsql VOLATILE AS $$
BEGIN
    PERFORM pg_advisory_xact_lock(hashtextextended(old_incarnation, 0));
    DELETE FROM members WHERE incarnation = old_incarnation AND node = node_name;
    DELETE FROM heartbeats WHERE incarnation = old_incarnation;
    INSERT INTO fenced_incarnations VALUES (old_incarnation) ON CONFLICT DO NOTHING;
END $$;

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
