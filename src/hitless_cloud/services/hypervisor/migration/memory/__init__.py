"""Tracks and copies a guest's RAM."""
