"""Maintenance outside the plan: returning nodes, pending reboots and manual commands."""
