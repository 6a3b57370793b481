# A stay that shares its sequence numbers could not be erased alone

**Found by** the design of retention, which stated it as a limit.

**How it showed.** After a fork, two users' stays have the same sequence numbers in one stream. The erasure of one is never confirmed, and its stay remains.

**Cause.** A deletion is a range of sequence numbers, in which no event is accepted again. It would take the other stay too.

**Failed attempt.** The sweep deleted the stay's events, gave the shared numbers no range, and anchored the digest. Both servers erased the one stay and kept the
other. But a server that entered the room later could not reach the origin's digest, and lost all of that origin's members 35 s later, in 5 of 5 runs.

**Why it went no further, by reasoning.** Serving the anchor without a range would repair that. But only a range keeps a reader from taking the erased join
from a server that has not erased yet. That reader is already past the leave's number and has the origin's digest, so it would show the member for good. A new
release could refuse such a join by the erasure, but the previous one cannot. Giving the other stay a range too would remove it from the mirrors, which is a loss.

**Fix.** The range stays, and the other stay moves out of it (`retention/forks.go`). Its origin signs the events in that range again under new numbers, with their content and dates.
Each server deletes the range once it has those copies. The leave is always copied first, so no server shows the membership again, and a stay that has not ended is waited for.
Exports already merge the events of one membership.

**Cost.** The erasure is confirmed only after the other stay has ended. The copies have new event IDs.
A server of the previous release that has both stays still keeps them, and does not confirm.

**Tests.** `TestStayThatSharesItsSequenceNumbersIsErasedAlone` and `TestErasureOfAForkedStayWaitsForTheEndOfTheOther` in `internal/core`. Both check the roster of a server that enters later.
