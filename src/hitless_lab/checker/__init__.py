"""The promise checks: pure functions of a recorded history."""
