"""The journal's database and its backups."""
