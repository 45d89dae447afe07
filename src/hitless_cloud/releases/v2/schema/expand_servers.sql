-- Splits label, which is empty or KEY=VALUE, into label_key and label_value.
ALTER TABLE servers
    ADD COLUMN label_key text,
    ADD COLUMN label_value text,
    ADD COLUMN description text NOT NULL DEFAULT '';

CREATE FUNCTION split_label() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    NEW.label_key := split_part(NEW.label, '=', 1);
    NEW.label_value := substr(NEW.label, strpos(NEW.label, '=') + 1);
    RETURN NEW;
END $$;

CREATE FUNCTION join_label() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    NEW.label := CASE NEW.label_key WHEN '' THEN '' ELSE NEW.label_key || '=' || NEW.label_value END;
    RETURN NEW;
END $$;

-- A writer names the columns of one format only, which selects the direction. A backfill, whose
-- rows had no label_key, calls no function.
CREATE TRIGGER split_inserted_label BEFORE INSERT ON servers
FOR EACH ROW WHEN (NEW.label_key IS NULL) EXECUTE FUNCTION split_label();
CREATE TRIGGER join_inserted_label BEFORE INSERT ON servers
FOR EACH ROW WHEN (NEW.label IS NULL) EXECUTE FUNCTION join_label();
CREATE TRIGGER split_updated_label BEFORE UPDATE OF label ON servers
FOR EACH ROW EXECUTE FUNCTION split_label();
CREATE TRIGGER join_updated_label BEFORE UPDATE OF label_key, label_value ON servers
FOR EACH ROW WHEN (OLD.label_key IS NOT NULL) EXECUTE FUNCTION join_label();
