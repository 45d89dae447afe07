"""Starts, watches and switches a node's services."""
