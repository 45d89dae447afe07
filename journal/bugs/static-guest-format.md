# The static driver's guest state changed without a new version

**Found by** a model-run comparison of the fingerprints with those of 0.3.0.

**How it showed.** By reading: after a rollback of hitless, a server of 0.3.0 would refuse the stored `keeps_running`. It would also refuse the `request_id` that the libvirt program always printed.

**Cause.** The stored type embedded the inventory's, which gained a field, and the fingerprint was recorded again.

**Fix.** Version 1 has a frozen copy of that type. Version 2 is a second document, which 0.3.0 never reads; raising the first one's version would have needed the journal's format limit in the driver. Nothing in it
becomes wrong while 0.3.0 leads. A command prints new keys only if `HITLESS_GUEST_API` or the request asks for them. An inventory with `keeps_running` still needs 0.4.0.

**Cost.** One more table, and one more write when a leader starts.

**Tests.** `tests/upgrade/test_released_guest_state.py` lets the released driver and this one take turns. `test_listing_for_hitless_0_3_0_has_only_its_keys`.
