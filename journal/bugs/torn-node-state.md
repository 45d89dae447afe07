# A torn append stopped the node agent at every start

**Found by** a model-run test of other projects' bug reports (reports/02).

**Cause.** The replay assumed that a torn append keeps its beginning. A power loss can also keep only its later sectors.

**Fix.** The replay ends at a zero byte within the last two lines, the most that one append has. Zeros before that are still an error. The
migration's rebuild log is never read after a power loss. It costs nothing.

**Test.** `tests/node/test_torn_state.py`. reports/02 passes.
