-- Each create counts its tenant's pending guests, of which a burst can leave thousands.
CREATE INDEX CONCURRENTLY guests_unplaced_tenant ON guests (tenant) WHERE host IS NULL;
