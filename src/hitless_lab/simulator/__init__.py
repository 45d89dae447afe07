"""Runs the production orchestrator against a modelled cloud, on a virtual clock."""
