"""Decides from the evidence whether a release harms a node. No module here performs I/O."""
