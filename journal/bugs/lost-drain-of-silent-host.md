# Guests stayed unreachable if the lost commits held the drain of a host that was off

**Found by** a model-run test of the record of requests (record3/03).

**Cause.** A host could claim a guest only after the recorded host had reported it gone, which one without power never does. Its removal
then marked the guest `lost` and detached a volume that was not held, so the tenant could erase it under the running guest.

**Fix.** A host may also claim a guest that is `lost`, or whose recorded host is unreachable and has not reported since the loss. The volume is attached again.
A recovery holds every volume, also those that are deleted with their server.

**Cost.** After lost commits, a compromised host can claim the guests of a silent one, if it knows their IDs. A server whose recorded host is removed
before its real one reports reads `lost` meanwhile.

**Test.** `test_guest_returns_from_a_source_that_is_powered_off` in `tests/control/test_lost_commits.py`.
