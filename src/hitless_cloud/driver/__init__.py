"""The driver of the built-in cloud."""
