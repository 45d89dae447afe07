"""Checkpoints and restores a guest's sockets."""
