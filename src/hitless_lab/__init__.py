"""A whole cloud in namespaces, with load, faults and a promise checker."""
