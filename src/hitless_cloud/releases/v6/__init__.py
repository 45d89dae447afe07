"""Release 6."""
