-- Changes priority from decimal text to the integer priority_number.
ALTER TABLE servers
    ADD COLUMN priority_number integer,
    ADD COLUMN tags text[] NOT NULL DEFAULT '{}';

CREATE FUNCTION parse_priority() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    NEW.priority_number := NEW.priority::integer;
    RETURN NEW;
END $$;

CREATE FUNCTION format_priority() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    NEW.priority := NEW.priority_number::text;
    RETURN NEW;
END $$;

-- A writer names the column of one format only, which selects the direction. A backfill, whose
-- rows had no priority_number, calls no function.
CREATE TRIGGER parse_inserted_priority BEFORE INSERT ON servers
FOR EACH ROW WHEN (NEW.priority_number IS NULL) EXECUTE FUNCTION parse_priority();
CREATE TRIGGER format_inserted_priority BEFORE INSERT ON servers
FOR EACH ROW WHEN (NEW.priority IS NULL) EXECUTE FUNCTION format_priority();
CREATE TRIGGER parse_updated_priority BEFORE UPDATE OF priority ON servers
FOR EACH ROW EXECUTE FUNCTION parse_priority();
CREATE TRIGGER format_updated_priority BEFORE UPDATE OF priority_number ON servers
FOR EACH ROW WHEN (OLD.priority_number IS NOT NULL) EXECUTE FUNCTION format_priority();
