"""Limits of a server, which the API enforces and a lab's scenario must respect."""

MAX_MEMORY_MIB = 1 << 24
MAX_RULE_COUNT = 2000
