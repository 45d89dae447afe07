"""The built-in cloud, written on version-neutral types."""
