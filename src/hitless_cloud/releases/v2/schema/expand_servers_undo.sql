DROP FUNCTION IF EXISTS split_label, join_label CASCADE;
ALTER TABLE servers
    DROP COLUMN IF EXISTS label_key,
    DROP COLUMN IF EXISTS label_value,
    DROP COLUMN IF EXISTS description;
