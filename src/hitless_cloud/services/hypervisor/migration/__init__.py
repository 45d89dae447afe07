"""Live migration of process guests. `messages` describes the protocol."""
