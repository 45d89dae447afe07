# A superseded leader ran a hook

**Found by** a model-run test of the connectors (connectors/10).

**Symptom.** A leader that was stopped during a drain ran `before_host` on a host that its successor had returned to
service.

**Cause.** Hooks had no fence.

**Fix.** The server confirms its epoch with a quorum before each hook, and passes it as `HITLESS_EPOCH`.

**Cost.** One read for each hook. A leader that stops between that read and the hook's effect is still late; only the
hook's target can refuse it, by the epoch.

**Test.** `test_each_hook_needs_a_confirmed_epoch` in `tests/server/test_bundles_and_hooks.py`.
