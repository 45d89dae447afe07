"""Metrics, signals and webhooks."""
