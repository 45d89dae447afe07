"""The lab's guest program, a test workload in C, and its client protocol."""
