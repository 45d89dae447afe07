"""Sends desired state to agents, and records what they report."""
