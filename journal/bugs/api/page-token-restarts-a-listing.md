# A page token restarted a listing silently

**Found by** a model developer, in the code.

**How it showed.** In a test, a member who was promoted between two pages got the first page again for a token that did not decrypt, as after a rotation of the signing key. The operator's listings accepted any token, such as a member's or a truncated one.

**Cause.** Only a restricted reader was refused such a token. For a moderator or the operator it counted as a position in the store, before every event.

**Fix.** `ListEvents`, `ListRoomEvents`, `ListRooms` and `ListUserEvents` refuse a token that lacks the layout of their own as `INVALID_ARGUMENT`. An unencrypted token has no checksum, so one with a changed byte, or from another room, can still count as a position.

**Test.** `TestPageTokenThatDoesNotDecryptIsRefusedForAModerator`, `TestMalformedPageTokenIsRefused` and `TestPageTokenOfAnotherLengthIsRefused`.
