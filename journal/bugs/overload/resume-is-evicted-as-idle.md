# A starved node at its connection limit evicted members whose resumes it had received

**Found by** a model acting as tester, on real servers, in a [review](../../decisions/checking/fragments-and-leases-review.md) of the eviction of idle connections. No release has it.

**How it showed.** A server of 5,000 members and 2,000 waiting joiners, with about 6,200 connections, restarted with a tenth of a core.
It closed 78 and 43 connections of members in two runs, with "this connection has no membership". One of them connected again only 12 s later (P6).

**Cause.** A connection was idle from its `Hello` until the session had queued its `Join`. The resume can wait for longer than the 3 s of that phase, for the core's capacity or for CPU time.

**Fix.** A connection whose first frame has a resume begins in the phase `InCall`. Two further runs closed no member's connection. That server is too slow for its members either way, and hides some of them also without the joiners.

A client that waits for `Welcome` sends its resume in a later frame, which that fix missed. The first resume now sets the phase in any frame. Before it, a connection
whose URL has its own device's resume mark is spared for 13 s instead of 3 s, since the budget can delay `Welcome` too.

**Cost.** None measured. A refused resume already had that phase. A client without a mark still has 3 s from its `Hello`.

**Tests.** `TestEvictionSparesAResumeThatTheSessionHasYetToHandle`, `TestEvictionSparesAResumeThatFollowsTheWelcome`.
