-- The cloud's tables in release 1, on top of compat/schema.sql.
--
-- Lock order: the ledger's advisory lock (never taken by the API), servers, groups, guests and
-- volumes, route_clock, and last node_state in name order.

CREATE TABLE tenants (
    name text PRIMARY KEY,
    token_hash bytea NOT NULL UNIQUE
);

-- The tenant's record, which is soft-deleted and is the table that releases change. The free space
-- lets a backfill write each new row version into its own page, without touching an index.
CREATE TABLE servers (
    key bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY,
    id uuid NOT NULL,
    revision bigint NOT NULL DEFAULT 1,
    deleted_at timestamptz,
    tenant text NOT NULL,
    name text NOT NULL,
    label text NOT NULL,
    priority text NOT NULL
) WITH (fillfactor = 42);
CREATE UNIQUE INDEX servers_live ON servers (tenant, id) WHERE deleted_at IS NULL;

CREATE TABLE groups (
    id uuid PRIMARY KEY,
    tenant text NOT NULL REFERENCES tenants,
    name text NOT NULL,
    scope text NOT NULL
);
CREATE INDEX groups_tenant ON groups (tenant, id);

CREATE TABLE volumes (
    id uuid PRIMARY KEY,
    tenant text NOT NULL REFERENCES tenants,
    name text NOT NULL,
    size_gb integer NOT NULL,
    server_address text NOT NULL,
    server_id uuid,
    delete_with_server boolean NOT NULL DEFAULT false,
    deleted boolean NOT NULL DEFAULT false,
    erasing_host text  -- Set by the scheduler once the volume is deleted and detached.
);
CREATE INDEX volumes_tenant ON volumes (tenant, id) WHERE NOT deleted;
CREATE INDEX volumes_deleted ON volumes (erasing_host) WHERE deleted;

-- A server's execution, from its create until its host reports it gone. This is the capacity
-- ledger: a guest claims memory_mib on host and, during a migration, on spare_host.
CREATE TABLE guests (
    id uuid PRIMARY KEY,
    key bigint GENERATED ALWAYS AS IDENTITY,
    tenant text NOT NULL,
    memory_mib integer NOT NULL,
    pool text NOT NULL,
    migratable boolean NOT NULL,
    handoff boolean NOT NULL,
    user_data text NOT NULL,
    group_id uuid REFERENCES groups,
    volume_id uuid NOT NULL,
    address inet NOT NULL UNIQUE,
    floating_address inet NOT NULL,
    requested_host text,
    state text NOT NULL DEFAULT 'pending'
        CHECK (state IN ('pending', 'starting', 'running', 'exited', 'lost')),
    deleted boolean NOT NULL DEFAULT false,
    host text,
    spare_host text,  -- The migration's destination until the switch, and then its source.
    migration_id text,
    unrouted_since timestamptz,  -- From its placement until every network node can reach it.
    rules jsonb NOT NULL,
    rules_revision bigint NOT NULL DEFAULT 1,
    applied_rules_revision bigint NOT NULL DEFAULT 0,
    spare_applied_rules_revision bigint NOT NULL DEFAULT 0,
    dirty_mib_per_s double precision,
    working_set_mib double precision
) WITH (fillfactor = 70);
CREATE INDEX guests_host ON guests (host);
CREATE INDEX guests_spare_host ON guests (spare_host) WHERE spare_host IS NOT NULL;
CREATE INDEX guests_unrouted ON guests (unrouted_since) WHERE unrouted_since IS NOT NULL;
CREATE INDEX guests_group ON guests (group_id) WHERE group_id IS NOT NULL;

CREATE TABLE migrations (
    id text PRIMARY KEY,
    guest_id uuid NOT NULL,
    source text NOT NULL,
    destination text NOT NULL,
    phase text NOT NULL DEFAULT 'reserved',  -- Or a phase of cloud.messages.MigrationSpec.
    link_mib_per_s double precision NOT NULL DEFAULT 0,
    max_throttle_ratio double precision NOT NULL DEFAULT 0,
    copied_mib double precision NOT NULL DEFAULT 0,
    reason text NOT NULL DEFAULT '',
    detail text NOT NULL DEFAULT '',
    route_revision bigint NOT NULL DEFAULT 0,  -- At which the route names the destination.
    source_finished boolean NOT NULL DEFAULT false,
    destination_finished boolean NOT NULL DEFAULT false,
    finished boolean NOT NULL DEFAULT false
);
CREATE UNIQUE INDEX migrations_unfinished ON migrations (guest_id) WHERE NOT finished;

-- A single counter, unlike a sequence, makes route revisions commit in order.
CREATE TABLE route_clock (
    singleton boolean PRIMARY KEY DEFAULT true CHECK (singleton),
    revision bigint NOT NULL
);
INSERT INTO route_clock (revision) VALUES (0);

CREATE TABLE routes (
    address inet PRIMARY KEY,
    floating_address inet NOT NULL,
    host text,  -- NULL once the guest is gone.
    revision bigint NOT NULL
);
CREATE INDEX routes_revision ON routes (revision);

CREATE TABLE node_state (
    name text PRIMARY KEY,
    cordons text[] NOT NULL DEFAULT '{}',
    preferred boolean NOT NULL DEFAULT false,
    desired_revision bigint NOT NULL DEFAULT 0,  -- Of what the node's agents watch.
    ledger_revision bigint NOT NULL DEFAULT 1,  -- Of what the drain planner reads.
    applied_route_revision bigint NOT NULL DEFAULT -1,
    drain_route_revision bigint  -- The route revision that announced a network or control node's drain.
) WITH (fillfactor = 30);

-- The body is the response of API version 1, which no release changes.
CREATE TABLE idempotency_keys (
    tenant text NOT NULL,
    key text NOT NULL,
    request_hash bytea NOT NULL,
    body text NOT NULL,
    created_at timestamptz NOT NULL DEFAULT now(),
    PRIMARY KEY (tenant, key)
);
CREATE INDEX idempotency_keys_age ON idempotency_keys (created_at);

-- Advances the ledger revision of `changed`, and both revisions of `notified`.
CREATE FUNCTION advance_revisions(notified text[], changed text[]) RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
    node_name text;
BEGIN
    FOR node_name IN
        SELECT DISTINCT item FROM unnest(notified || changed) item WHERE item IS NOT NULL ORDER BY 1
    LOOP
        UPDATE node_state
        SET ledger_revision = ledger_revision + 1,
            desired_revision = desired_revision + ((node_name = ANY (notified)) IS TRUE)::integer
        WHERE name = node_name;
        NOTIFY ledger_changed;
        IF node_name = ANY (notified) THEN
            NOTIFY desired_state_changed;
        END IF;
    END LOOP;
END $$;

-- One round trip, since each host's maintenance waits for it twice. A network or control node learns
-- of its drain through a new route revision, and reports that revision once its traffic has left.
-- Returns the new ledger revision, or NULL if nothing was to change.
CREATE FUNCTION set_cordon(
    ledger_lock_key bigint, node_name text, owner text, cordoned boolean, new_preferred boolean
) RETURNS bigint LANGUAGE plpgsql AS $$
DECLARE
    carries_traffic boolean;
    new_cordons text[];
    route_revision bigint;
BEGIN
    PERFORM pg_advisory_xact_lock(ledger_lock_key);
    SELECT role <> 'host', array_remove(cordons, owner) || CASE WHEN cordoned THEN ARRAY[owner] END
    INTO carries_traffic, new_cordons
    FROM node_state JOIN nodes USING (name)
    WHERE name = node_name AND (owner = ANY (cordons)) <> cordoned;
    IF FOUND THEN
        IF carries_traffic THEN
            UPDATE route_clock SET revision = revision + 1 RETURNING revision INTO route_revision;
        END IF;
        UPDATE node_state SET cordons = new_cordons, drain_route_revision = CASE
            WHEN new_cordons <> '{}' THEN coalesce(drain_route_revision, route_revision) END
        WHERE name = node_name;
    ELSIF new_preferred IS NULL THEN
        RETURN NULL;
    END IF;
    UPDATE node_state SET preferred = new_preferred
    WHERE name = node_name AND preferred <> new_preferred;
    PERFORM advance_revisions(
        CASE WHEN carries_traffic THEN ARRAY[node_name] END, ARRAY[node_name]);
    RETURN (SELECT ledger_revision FROM node_state WHERE name = node_name);
END $$;

CREATE FUNCTION record_node_change() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    INSERT INTO node_state (name) VALUES (NEW.name) ON CONFLICT DO NOTHING;
    IF TG_OP = 'UPDATE' AND OLD.tunnel_address <> NEW.tunnel_address THEN
        WITH clock AS (UPDATE route_clock SET revision = revision + 1 RETURNING revision)
        UPDATE routes SET revision = clock.revision FROM clock WHERE host = NEW.name;
    END IF;
    -- Every host lists the network nodes as its gateways.
    PERFORM advance_revisions(
        ARRAY(SELECT name FROM node_state WHERE name = NEW.name OR NEW.role = 'network'), '{}');
    RETURN NULL;
END $$;
CREATE TRIGGER node_added AFTER INSERT ON nodes
FOR EACH ROW EXECUTE FUNCTION record_node_change();
CREATE TRIGGER node_changed AFTER UPDATE ON nodes
FOR EACH ROW WHEN (OLD IS DISTINCT FROM NEW) EXECUTE FUNCTION record_node_change();

CREATE SEQUENCE address_counter MINVALUE 0 START 0;

-- Returns the offset of a free address. Round robin delays the reuse of a deleted guest's address.
-- The first two addresses and the last one are never used.
CREATE FUNCTION allocate_address_offset(network cidr) RETURNS bigint LANGUAGE plpgsql AS $$
DECLARE
    usable_count bigint := broadcast(network) - network - 2;
    address_offset bigint;
BEGIN
    FOR attempt IN 1..usable_count LOOP
        address_offset := 2 + nextval('address_counter') % usable_count;
        IF NOT EXISTS (SELECT FROM guests WHERE address = set_masklen(network::inet, 32) + address_offset) THEN
            RETURN address_offset;
        END IF;
    END LOOP;
    RAISE 'every address of % is in use', network USING ERRCODE = 'sequence_generator_limit_exceeded';
END $$;
