# A member read hidden events from page tokens

**Found by** a model tester, on a real server. A member who is no moderator paged through `ListEvents` one event at a time, and recovered when another user had joined and left the room.

**Cause.** A token was the store's key of the next event, hidden or not. It has the origin, the sequence number and 16 bytes of the event's hash, against which guesses can be checked offline.

**Fix.** A restricted reader gets the key padded and encrypted, under a key derived from the signing key. Any other token of such a reader is refused, since a chosen position would probe the store.

**Cost.** Such a token has 350 bytes. A listing fails with `INVALID_ARGUMENT` and must start again if it spans the upgrade, a rotation of the signing key or the reader's demotion. After a failover to a node of release 0.2 it repeats its events.

**Test.** `TestRestrictedPageTokensRevealNoEvent`.
