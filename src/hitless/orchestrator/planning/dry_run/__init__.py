"""Runs the drain planner on a copy of the fleet, with a virtual clock and no effect."""
