DROP FUNCTION IF EXISTS parse_priority, format_priority CASCADE;
ALTER TABLE servers DROP COLUMN IF EXISTS priority_number, DROP COLUMN IF EXISTS tags;
