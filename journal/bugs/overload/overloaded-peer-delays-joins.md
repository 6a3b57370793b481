# An overloaded peer could delay other servers' joins without a bound

**Found by** a model developer, on real servers, with 300 joins a second in rooms that a server with 7% of a core shared.

**How it showed.** Joins on the healthy server took up to 8.1 s, and 200 devices waited at once. Nothing bounded that wait by P5's 10 s.

**Cause.** While a peer reports an overload, an edge admits 50 joins a second to the shared rooms and sheds the rest, however often they retry.

**Fix.** A join that is 1 s old no longer waits for a peer. A peer that cannot keep up [catches up from checkpoints](../../decisions/failures/peer-backlog.md).

**Cost.** The report spreads a burst of joins over some seconds, but no longer caps their rate.

**Test.** `TestOverloadedPeerShedsNoJoinThatHasWaited`.
