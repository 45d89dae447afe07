"""The dashboard: its page, its routes, and the evidence that it shows."""
