CREATE OR REPLACE VIEW member_status AS
SELECT members.*,
       NOT exited AND coalesce(received_at > now() - interval '5 seconds', false) AS reachable
FROM members LEFT JOIN heartbeats USING (incarnation);

DROP VIEW live_heartbeat_sessions;
DROP TABLE session_members, heartbeat_sessions;
