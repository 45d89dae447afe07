# A deferred host whose `list` failed still paused the upgrade

**Found by** a model-run test, `libvirt/13`.

**How it showed.** libvirtd was down on a host whose node agent answered. After `hitless host defer`, the pause's own remedy, the upgrade stayed paused for that host, and `apply` was refused.

**Cause.** The static driver reports a failed listing from `check_cloud`, and does not know of deferrals. The orchestrator exempted deferred hosts only among the members.

**Fix.** `Environment.check_cloud` omits a `member_unreachable` blocker whose subject is a deferred host. The plan, the preflight, the health check and the gates use it.

**Cost.** None. That host's guests stay unknown to the checks before a reboot and a reservation.

**Tests.** `test_deferred_host_without_a_listing_blocks_no_other_host`, `test_drivers_finding_about_a_deferred_host_does_not_pause`.
