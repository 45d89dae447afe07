"""The static driver: an inventory file, and commands from the manifest."""
