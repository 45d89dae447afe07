"""The releases of the built-in cloud."""
