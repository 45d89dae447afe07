"""Starts and stops a lab: its namespaces, links, configuration files and processes."""
