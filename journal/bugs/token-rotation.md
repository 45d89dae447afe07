# A token's replacement could not be checked, and `hitless deploy` refused it

**Found by** a model-run test, `tools/05` and `tools/06`.

**How it showed.** `hitless user list` printed the same row whether or not one server still accepted a user's old token. And the
inventory of `hitless deploy` refused the second entry with that user's name, which the manual's first step adds.

**Cause.** Both took a user's name for the identity of a token.

**Fix.** The list shows the first eight digits of each token's digest, which only an operator can ask for. The inventory refuses a
repeated digest, and a repeated name only among the entries whose token is the file `NAME.token`.

**Tests.** `test_tokens_rotate_expire_and_are_revoked_without_a_restart` and `test_user_has_two_tokens_during_a_rotation`.
