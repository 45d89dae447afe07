"""Generates the inventory and the manifests of a running cloud."""
