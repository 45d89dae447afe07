DROP INDEX guests_starting;
