-- A conductor process renews one row for all the hosts' members that it hears, and writes a member's
-- row only when that member arrives or falls silent. See compat/heartbeat_session.py.
CREATE UNLOGGED TABLE heartbeat_sessions (
    id uuid PRIMARY KEY,
    sequence_number bigint NOT NULL,  -- Of the last update.
    renewed_at timestamptz NOT NULL,
    timeout interval NOT NULL
) WITH (fillfactor = 10);

CREATE UNLOGGED TABLE session_members (
    incarnation text,
    session_id uuid REFERENCES heartbeat_sessions ON DELETE CASCADE,
    PRIMARY KEY (incarnation, session_id)
);

-- The upper bound keeps a step back of the clock from extending a session.
CREATE VIEW live_heartbeat_sessions AS
SELECT id FROM heartbeat_sessions
WHERE now() BETWEEN renewed_at - timeout AND renewed_at + timeout;

CREATE OR REPLACE VIEW member_status AS
SELECT members.*,
       NOT exited AND (coalesce(received_at > now() - interval '5 seconds', false) OR EXISTS (
           SELECT FROM session_members s WHERE s.incarnation = members.incarnation
           AND session_id = ANY (ARRAY(TABLE live_heartbeat_sessions)))) AS reachable
FROM members LEFT JOIN heartbeats USING (incarnation);
