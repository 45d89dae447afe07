-- PostgreSQL commits the transactions that have sent a NOTIFY one at a time. A caller that notifies
-- after its commit sets hitless.suppresses_notify. Any other one is served as before.
CREATE OR REPLACE FUNCTION advance_revisions(notified text[], changed text[]) RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
    notifies boolean := current_setting('hitless.suppresses_notify', true) IS DISTINCT FROM 'on';
    node_name text;
    is_notified boolean;
BEGIN
    FOR node_name, is_notified IN
        SELECT item, bool_or(ordinal <= coalesce(cardinality(notified), 0))
        FROM unnest(notified || changed) WITH ORDINALITY _ (item, ordinal)
        WHERE item IS NOT NULL GROUP BY item ORDER BY item
    LOOP
        UPDATE node_state
        SET ledger_revision = ledger_revision + 1,
            desired_revision = desired_revision + is_notified::integer
        WHERE name = node_name;
        IF notifies THEN
            NOTIFY ledger_changed;
            IF is_notified THEN
                NOTIFY desired_state_changed;
            END IF;
        END IF;
    END LOOP;
END $$;
