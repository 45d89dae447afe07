"""Collects evidence from outside the cloud: guests, processes, traffic and the database."""
