"""Contracts between the orchestrator, node agents, services and guests."""
