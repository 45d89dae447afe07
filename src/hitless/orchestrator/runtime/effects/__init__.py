"""Performs the actions of an operation. Nothing here decides when an action starts."""
