"""The built-in cloud: its services, releases, database agent and driver."""
