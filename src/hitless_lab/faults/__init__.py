"""Turns the events of an upgrade into the faults that a scenario asks for."""
