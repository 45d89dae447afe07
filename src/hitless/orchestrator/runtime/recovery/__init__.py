"""Recovers an operation that the journal lacks."""
