"""Tenant load on the API, with every attempt recorded."""
