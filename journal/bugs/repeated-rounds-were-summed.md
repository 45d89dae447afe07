# A guest with a small working set could not migrate during slow reads

**Found by** a model-run test, `cloud2/02`: each switchover was refused for 67 MiB of RAM, although the guest wrote only 10 MiB. The fix of [slow-volume-rounds](slow-volume-rounds.md) had introduced it.

**Cause.** A large read arrives as several requests, so nearly every round of the wait is repeated. The scan united their ranges but added their sizes, and an ordinary round sent each of them separately.

**Fix.** `unite_page_sets` limits the size to that of the united ranges, and both places use it.

**Cost.** None. The size remains an upper estimate if a round contains a slice that is mostly holes.

**Tests.** `test_page_of_several_repeated_rounds_counts_once` and `test_unconfirmed_rounds_are_sent_as_one` in `test_slow_volume.py`.
