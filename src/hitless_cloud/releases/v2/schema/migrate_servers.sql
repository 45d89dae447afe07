SELECT coalesce(max(key), 0) FROM servers
-- batch
UPDATE servers
SET label_key = split_part(label, '=', 1), label_value = substr(label, strpos(label, '=') + 1)
WHERE key >= $1 AND key < $2 AND label_key IS NULL
