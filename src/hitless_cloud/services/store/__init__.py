"""The SQL of the control plane that no release changes."""
