"""Release 5."""
