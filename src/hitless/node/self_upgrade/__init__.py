"""Replaces a node's own installation of hitless."""
