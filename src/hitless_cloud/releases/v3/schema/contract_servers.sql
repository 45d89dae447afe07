-- The triggers and the column go in one transaction: either alone would fail concurrent writes.
-- NOT VALID avoids a table scan under the exclusive lock; the backfill has converted every row.
DROP FUNCTION parse_priority, format_priority CASCADE;
ALTER TABLE servers
    DROP COLUMN priority,
    ADD CONSTRAINT priority_is_set CHECK (priority_number IS NOT NULL) NOT VALID;
