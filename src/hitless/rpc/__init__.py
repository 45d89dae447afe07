"""Framing, mutual TLS and descriptor passing."""
