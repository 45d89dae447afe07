"""System call wrappers."""
