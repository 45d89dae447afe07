"""The executor and its effects: all I/O of the orchestrator."""
