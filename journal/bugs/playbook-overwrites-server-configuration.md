# A repeat of the static driver's playbook revived a token, or created a second journal

**Found by** a model-run test, `tools/03` and `tools/04`.

**How it showed.** After a token was replaced as the manual says, a repeat of the playbook made the revoked one valid at once. A server
that was added at the top of `hosts.ini` got an empty journal of its own, so two servers led and `rollback` found no upgrade.

**Cause.** Each run wrote `server.toml` from the template, which has the first token and the first server's address.

**Fix.** The template serves only the first installation. An installed file stays, and a further server gets a copy of one with its
own name and address. The journal's machine is the one that this file names.

Keeping the installed files alone was not enough: a new server would still have got the revoked token.

**Cost.** Adding a server needs the others to be reachable. A server whose address changes needs an edit of its file.

**Test.** `test_repeat_keeps_the_users_and_the_journal_for_old_and_new_servers`. The script of `tools/03` gave every server one
address, so the second took itself for the journal's machine; a copy with two addresses fails before the fix and passes after it.

The first version imported its tasks under a condition. Ansible evaluates a loop before that, so every node failed. The test has only
servers; the script of `tools/04` showed it.
