# The last joiners of a burst had no answer after 10 s

**Found by** a model developer, as the remainder of [an earlier fix](first-retry-hint-is-late.md).

**How it showed.** In the simulation, 600 joiners dialled within 1.2 s, at a limit of 200 packets a second. After 10 s, 3 had neither a roster nor a retry hint at a round trip of 800 ms, and 8 at 980 ms. On a real server, with 400 joiners whose sockets added 980 ms, 6 and 8 were late, the last after 12.3 s.

**Cause.** A handshake yields only to later ones. Without any, it was admitted after up to 7 s, and four round trips and the join's own wait followed.

**Fix.** A handshake whose turn comes after 4 s gets the overload notice in that turn. Its device dials again, and the new dial has the next turn. On the real server the last joiner now has its answer within 9.8 s, in 4 of 4 runs.
In a lasting overload every turn goes to a recent dial, so the others still wait for 7 s and back off.

| Rejected | Why |
| --- | --- |
| A wait of 6 s for all | At 980 ms, 2 joiners were still late |
| A limit of 4.5 s | It passed in the simulation, but one joiner of the real server needed 10.2 s |
| No admission after 4 s, with the notice at 7 s | It leaves the turns in between unused |
| A limit by the socket's round trip | A proxy hides it |

**Cost.** Such a dial is made twice, also if its device is near, or is an HTTP/1.1 client with TLS. In single runs with 150, 300 and 600 joiners, up to 10% fewer were in their call after 10 s.

**Still open.** While a device is absent in a grace period, late handshakes are admitted as before. One may be that device's, and the period could end during its redial, which would cost a membership (P6) for a hint.
Before its handshake the server [cannot tell the two apart](unmarked-device-in-overload.md). So [the known issue](../../../test/known-issues/late-retry-hint-after-a-burst) remains for that time.

Refusing them in a grace period too changed nothing for 300 unmarked devices after a restart: all resumed within 27 s, in three simulated runs each. It was not kept. The period is held for 5 s after the last late handshake,
and a browser at a round trip of 1 s needs longer for its probe and its next dial.

**Tests.** `TestJoinerOfABurstHasARosterOrARetryHintInTime`, `TestJoinerOfABurstHasARetryHintInTimeAtTheLongestRoundTrip` and `TestLateHandshakeIsRefusedUnlessADeviceIsAbsent`.
