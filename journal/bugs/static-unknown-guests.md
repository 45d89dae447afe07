# The static driver took unknown guests for none

**Found by** model-run tests: `libvirt/02`, `libvirt/06`, `libvirt/09`, `public/02` and `public/08`.

**How it showed.** `host drain` said "empty and cordoned" and `host remove` said "It had 0 guests" for hosts that ran guests. The first plan of an idle leader used
old listings, and a drain put two members of a group into one rack.

**Cause.** A failed or missing listing was replaced by the previous one, which is empty under a new leader, and was marked only by a cordon's name. A failed one was
repeated only in the background. A reservation listed its two hosts again, but not the destination's rack.

**Fix.** Such a host is an `UnlistedHost`, and `require_listing` refuses it at the end of a drain and in each effect that reads a host for a switch or a restore.
`get_host` runs the command again unless it has just hung. A removal lists the host, stores the result for a repeat, and says if it is unknown. A guest that must be alone
in its rack enters only one that is listed again in full. No caller gets a listing that had expired before its refresh began.

**Rejected.** An exception from `get_host`: `host defer` and `host cordon` have to work for such a host, and `list_hosts` needs a marked value anyway. Saving every listing:
an old one is not an answer either. Waiting whenever a listing is older than `max_age_s`: one hung host would then stall each caller.

**Cost.** Hosts are listed 18% more often (at 0.85 of `max_age_s`), and a rack once more for each reservation of such a guest. A rack with an unlisted host takes no such guest.
A host whose `list` fails is no longer switched in place, also in a rollback.

**Tests.** The first five of `tests/drivers/test_static_guest_accounting.py`. `libvirt/06` passed before this fix, since a listing of twice `max_age_s` was already awaited.
