# A malicious server filled another's memory and log with notices (K58)

**Found by** the developers, who listed the rings. A model acting as developer found the two costs by reading.

**How it showed.** A peer could store a million rings, each in memory and scanned every second. Each invented ring for a user in a call, or invitation for an erased user, also wrote a tombstone to the mirrored log. In the test, all of 19,968 rings were stored at once.

**Cause.** Only the caller's own server had a rate for rings, and the receiver applied pages without waiting for its own acknowledgement.

**Fix.** A peer may add 200 such notices a second, after a burst of 10,000, so it holds at most about 34,000 rings. Beyond that its acknowledgement waits, and a page that does not wait for it is ignored. Release 0.4 waits too, so an honest server loses nothing.

**Cost.** While a server exceeds that rate, its invitations and withdrawals for that peer wait with its rings.

**What remains.** It can still [ring one user without pause](../../../test/known-issues/server-rings-without-a-limit), list invented invitations, and write 200 tombstones a second.

| Limit for one user, rejected by reasoning | Why |
| --- | --- |
| For each caller, as on an honest server | The server invents callers |
| For each server | A ring lasts 2 minutes, so any useful rate still rings without pause. A few accounts of an honest server could use it up, and that server's other rings would be reported as delivered and not shown |

A user would have to block a server, which is a new feature.

**Tests.** `TestRingsOfAServerThatAwaitsNoAcknowledgementAreBounded`, `TestHonestServerLosesNoRingBeyondItsRate`.
