# A page token restarted a listing silently

**Found by** a model developer, in the code.

**How it showed.** In a test, a member who was promoted between two pages got the first page again for a token that did not decrypt, as after a rotation of the signing key.

**Cause.** Only a restricted reader was refused such a token. For a moderator it counted as a position in the store, before every event.

**Fix.** `ListEvents` refuses it for every reader as `INVALID_ARGUMENT`.

**Test.** `TestPageTokenThatDoesNotDecryptIsRefusedForAModerator`.
