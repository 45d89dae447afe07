DROP INDEX guests_unplaced_tenant;
