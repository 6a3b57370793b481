# A token under a replaced key still joined calls

**Found by** a model tester, on a real server. A client had an open lobby when the operator replaced `token_key`. It joined a new room 70 s later, and decrypted its frames.

**Cause.** A `Join` checked only the expiry of its connection's token, and not even that for the room of the previous `Join`. A key that the OIDC provider had withdrawn had the same gap.

**Fix.** A connection remembers the key that verified its token, and a `Join` requires that key to be still in use. A resume of the connection's own call is exempt from both checks, and its automatic rejoin from the expiry.

**Cost.** After a key's replacement, a lobby or a rejoin takes one more dial. Running calls go on, so the operator must still suspend a user whose token was misused.

**Tests.** `TestJoinChecksTheTokenOfItsConnection` and `TestHasKeyFollowsTheProvidersKeys`.
