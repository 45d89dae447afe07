"""The two ends of a migration. `messages` describes the protocol."""
