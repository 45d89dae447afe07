"""Pure functions that decide what happens next. `decide.decide` is the entry point."""
