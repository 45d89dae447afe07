"""Release 4."""
