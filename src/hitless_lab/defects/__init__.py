"""Defective releases, for checking that an upgrade stops each of them at its canary."""
