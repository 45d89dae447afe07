# A guest that writes randomly near its link's rate is admitted, and then aborted

**Open.** A guest of 4 GiB that wrote random pages at 87% of its link was admitted, and its migration aborted after 17 GiB. The guest is not harmed, but the copy is wasted and is retried.
Its dirty rate reads up to 7% low, and the planner admits up to 82% of the link, so this affects about 80 to 88%. [The measurements](../measurements/drain-links.md) have the runs.

**Not tried:** reporting the write pattern to the planner. A model of random writes, given the true rate and working set, computed the bytes within 13%.

The expected failure is `test_random_writer_that_cannot_converge_is_not_admitted`. It covers the prediction, with the figures of that run.
