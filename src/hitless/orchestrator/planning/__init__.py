"""Pure functions that plan an operation, forecast it, and plan its drains."""
