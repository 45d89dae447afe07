"""The commands that a generated manifest runs on nodes.

Each bundle has its own copy of this package, which therefore imports only the standard library.
"""
