-- A scheduler takes the pending guests in batches, in their order of arrival.
CREATE INDEX CONCURRENTLY guests_unplaced_key ON guests (key) WHERE host IS NULL;
