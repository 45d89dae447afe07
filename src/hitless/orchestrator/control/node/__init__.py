"""The state machine of one node in maintenance. `machine.decide_node` is the entry point."""
