# A stream that began after a failover had the live members of connected servers as absent

**Found by** a model acting as tester, with `city-restarts` on separate machines: 1,564 violations of `P8.wrongful_expiry`, 1,112 and 452 of them at two failovers of a server with 5,960 rooms.

**How it showed.** The first response of `WatchRosters` came about 3.8 s after the fault, just after the adoption. In the three printed examples, the stream added the member again 44 or 304 ms later.
The driver records each of the response's `absent_members` as an expiry.

**Cause.** A room inherits the date of each peer's last renewal, and only an exchange of summaries after its adoption replaces it. A stream [waited 2 s for recent evidence](../../decisions/failures/addition-age.md),
but counted from its request, so the adoption of 2.6 to 2.9 s used that up. The rooms that were adopted last then had dates of about 4.5 s, and their members were withheld. The run's first failover had a shorter election, and no violation.
The logs do not record `absent_members`: this cause is inferred from their times, and the simulation reproduces it.

**Fix.** A stream waits for an outdated inherited date until 7 s after the election, or 2 s after a later adoption, as a read does for an [undecided entry](../../decisions/failures/undecided-entries.md).
If such a date becomes outdated during the commit of the first response, the stream reads again. A peer that is cut off is still accepted 2 s after the request.

**Cost.** After a failover a stream may begin one exchange of summaries later, and up to 7 s after the election if a peer is neither timely nor cut off.

**Test.** `TestStreamThatAwaitsTheAdoptionListsEveryMemberOfAPeer`. It also fails without the second read alone.

**Real processes.** Both builds were patched to delay the background adoption by 4.2 s, and three leaders were killed 15 s apart. One run each, with 14,000 devices in 3,500 rooms of two servers, had 10,117 of these violations before the fix,
and no violation after it. With 2,800 devices in 700 rooms of five servers, neither build had one.

**Not covered.** A stream that begins during the adoption of a *peer*, on a server without a recent failover, was [fixed later](stream-during-a-peers-adoption.md).
