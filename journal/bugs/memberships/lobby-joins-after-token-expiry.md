# A lobby could join a call after its token had expired

**Found by** a model tester, as a lead.

**Symptom.** A connection that was opened with a valid token could join any call for as long as it stayed open. A user whom the identity
provider had disabled thus kept access.

**Cause.** The token was checked only in `Hello`.

**Fix.** After the token's expiry, a connection may join only the call that its last `Join` named, so a running call still rejoins. Any other
`Join` closes it with `UNAVAILABLE`, and the SDK dials again with a new token. `TOKEN_EXPIRED` would have ended the join in the SDKs
of the previous release, even with a new token at hand.

**Cost.** A join from a lobby that has outlived its token needs a new connection. With a static token it now fails.

**Test.** `TestLobbyJoinsOnlyWithAValidToken` in `client`.
