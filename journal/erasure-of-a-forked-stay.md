# A stay that shares its sequence numbers cannot be erased alone (K17)

**Found by** the design of retention, which stated it as a limit. It is [still open](../test/known-issues/erasure-of-a-forked-stay/README.md).

**How it shows.** After a fork, two users' stays have the same sequence numbers in one stream. The erasure of one is never confirmed, and its stay remains.

**Cause.** A deletion is a range of sequence numbers, in which no event is accepted again. It would take the other stay too.

**The attempt.** The sweep deleted the stay's events, gave the shared numbers no range, and anchored the digest. Both servers erased the one stay and kept the
other. But a server that entered the room later could not reach the origin's digest, and lost all of that origin's members 35 s later, in 5 of 5 runs.

**Why it went no further, by reasoning.** Serving the anchor without a range would repair that. But only a range keeps a reader from taking the erased join
from a server that has not erased yet. That reader is already past the leave's number and has the origin's digest, so it would show the member for good. A new
release could refuse such a join by the erasure, but the previous one cannot. Giving the other stay a range too would remove it from the mirrors, which is a loss.
An erasure that says it is incomplete is the least harm of the three.

**Test.** `TestStayThatSharesItsSequenceNumbersIsErasedAlone` in `internal/core`, which is expected to fail. It also checks the later server's roster.
