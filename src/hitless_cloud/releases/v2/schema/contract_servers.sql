-- The triggers and the column go in one transaction: either alone would fail concurrent writes.
-- NOT VALID avoids a table scan under the exclusive lock; the backfill has converted every row.
DROP FUNCTION split_label, join_label CASCADE;
ALTER TABLE servers
    DROP COLUMN label,
    ADD CONSTRAINT label_is_set CHECK (label_key IS NOT NULL AND label_value IS NOT NULL) NOT VALID;
