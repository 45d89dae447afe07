# Two creations of one tenant could give a false conflict

**Found by** a model-run review, by reading.

**Cause.** `ON CONFLICT (name)` does not cover `token_hash`. The loser of two concurrent creations can violate that
constraint, and every violation was answered and stored as "another tenant has this token".

**Fix.** The API checks that another tenant has it, and otherwise answers a retryable 503.

**Test.** `test_collision_with_the_same_tenant_is_no_conflict` in `tests/control/test_delayed_requests.py`. It forces the
violation; the race itself was not reproduced.
