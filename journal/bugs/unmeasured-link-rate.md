# A guest with zero or untouched RAM could not migrate with full TCP queues

**Found by** a model-run test, `migration/02`: with 512 MiB of zero pages and 19 MiB of unread data, each switchover was refused as too long.

**Cause.** The first round divided the bytes sent by a time that it had spent on omitted pages. That rate then predicted the copy of the TCP queues.

**Fix.** If the first round sends under half of the resident memory, or under 512 KiB, the rate is at least that of the migration's share of the link. Any later round of 512 KiB replaces it by a measurement.

**Cost.** If the link is slower than configured, such a guest can be paused until the limit of 350 ms, where it was refused beforehand.

**Test.** `test_first_round_without_data_does_not_measure_the_link`.
