"""System call wrappers for the cloud's data path."""
