"""Member registry, version cap, versioned codecs and schema steps."""
