"""Measures the cloud as a tenant sees it, with a tenant and guests of its own."""
