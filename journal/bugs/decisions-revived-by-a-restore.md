# A restore brought back a removed cordon and a consumed postponement

**Found by** model-run tests, `boundary2/07` and `boundary2/06`.

**The cordon.** A recovery applied the backup's `host cordon` to a silent host, whose header had the later `host uncordon`. That header could not remove it, since the headers of
0.3.0 omit cordons. Now an unread host gets no cordon until it answers: then from its header if that is later, and otherwise from the journal. The seeded test of restores had
met this bug and excused it as a lost uncordon; that exception is removed.

*Cost:* if both databases have lost a cordon, that host can get guests while its node agent is silent.

**The postponement.** Only the start of an upgrade cleared postponements, and the recovery of an idle fleet starts none. It now clears them if the headers name an upgrade that the
journal lacks, or the cloud's release has changed, and then takes the later ones from the headers. A header without a postponement proves nothing, since a node agent of 0.3.0 cannot store one.

*Open:* if the lost upgrade repeated a rolled-back release and was rolled back again, neither sign shows it, and the postponement returns. `status` then lists that reboot as due after the next upgrade.

**Tests.** `test_restore_brings_back_no_removed_cordon`, `test_late_node_without_a_later_header_gets_the_cordon_of_the_journal`, `test_restore_brings_back_no_consumed_postponement`.
