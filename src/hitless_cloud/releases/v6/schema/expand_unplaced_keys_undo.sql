DROP INDEX guests_unplaced_key;
