"""The dashboard: its page and its routes."""
