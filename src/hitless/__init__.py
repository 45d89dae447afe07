"""Upgrades every layer of a running private cloud while its guests keep running."""
