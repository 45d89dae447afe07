"""The election, and what a server runs while it leads."""
