"""Guests of any hypervisor, through the four commands of the inventory's `[guests]` table."""
