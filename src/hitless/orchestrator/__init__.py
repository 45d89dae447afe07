"""Plans, journals and executes upgrades."""
