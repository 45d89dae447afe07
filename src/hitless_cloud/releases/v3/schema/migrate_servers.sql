SELECT coalesce(max(key), 0) FROM servers
-- batch
UPDATE servers SET priority_number = priority::integer
WHERE key >= $1 AND key < $2 AND priority_number IS NULL
