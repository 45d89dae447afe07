# The node search gave untrue answers

**Found by.** a model-run test of the dashboard in a browser (dashboard/12)

**How it showed.** A text in three names matched "no node", and `a/b` gave "an unreadable answer".

**Cause.** Any text that matched no single node was opened as a name.

**Fix.** The panel lists the matches, and asks the server only for a possible name.

**Test.** `test_search_answers_an_ambiguous_or_impossible_name` in `tests/dashboard/test_page.py`.
