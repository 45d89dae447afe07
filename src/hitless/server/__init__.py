"""The orchestrator's daemon and HTTP API."""
