-- Each step of a migration reads the network nodes. The table is small enough to lock.
CREATE INDEX nodes_other_roles ON nodes (role) WHERE role <> 'host';
