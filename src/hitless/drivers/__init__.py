"""Driver discovery, the static driver and the conformance suite."""
