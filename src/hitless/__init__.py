"""Upgrades a running private cloud while its guests keep running."""
