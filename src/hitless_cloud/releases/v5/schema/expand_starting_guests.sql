-- Each scheduler looks for slow starts once a second.
CREATE INDEX CONCURRENTLY guests_starting ON guests (host) WHERE state = 'starting';
