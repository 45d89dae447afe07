"""Release 3."""
