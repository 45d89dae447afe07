-- As in releases 1 to 4.
CREATE OR REPLACE FUNCTION advance_revisions(notified text[], changed text[]) RETURNS void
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
