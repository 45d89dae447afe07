"""The commands that the built-in cloud adds to `hitless`."""
