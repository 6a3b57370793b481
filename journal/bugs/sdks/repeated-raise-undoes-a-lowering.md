# A reconnection raised a hand that a moderator had lowered

**Found by** a model acting as tester, in both SDKs.

**How it showed.** A device lost the reply to its raise. A moderator gave it the floor or lowered the hand, and after the reconnection the hand was in the queue again.

**Cause.** The SDKs repeat an unanswered `Update`, and the server took the copy for a new raise.

**Fix.** A repeated raise says so, and names the event of the last acknowledged `Update`. A device has one in flight, so a later entry with a hand is from the first copy, and the server changes nothing.
That needs no new stored state, and so holds through a failover. Never repeating a raise was rejected: it loses the hand whenever the first copy is lost.

**Cost.** Two fields. A server of release 0.4 ignores them, and behaves as before.

**Tests.** `TestRepeatedRaiseTakesEffectOnce`, and `web/test/unit/hands.test.ts`.
