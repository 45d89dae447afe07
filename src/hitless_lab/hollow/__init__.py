"""Hollow hosts: thousands of hosts without guest processes, against the real control plane."""
