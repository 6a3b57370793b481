# A false deletion removed a restarted server's members from every other roster (K57)

**Found by** the developers, who wrote that it kept those members waiting. A model acting as developer tried it, and it was worse.

**How it showed.** One message of a malicious server told a restarted server that events in its earlier streams were deleted. The other servers then dropped all its members of that room, and showed no new one, also after a further restart (P3, P6).

| The claim | Result |
| --- | --- |
| An anchor beyond the stream's end, or beyond a gap | The origin stated no digest for that stream, so its renewals applied nowhere |
| A new stream that is deleted whole, without an anchor | The same, since the digest of no event is zero |
| New streams that end at the greatest sequence number | The origin reused one, and could not join its own call |

**Cause.** A server may have lost events of its own, so it adopts any peer's deletions in its earlier streams, and it checked nothing in them.

**Fix.** It adopts an anchor only once it has reached it, gives a stream without events a digest, and ignores claims beyond sequence number 2^48 or beyond 256 streams. The origin's digest already decides an audit, so any digest will do.
Requiring evidence of a disk loss was rejected by reasoning: a snapshot may leave none, and the lost part would then never be skipped.

**What went wrong.** My first fix dropped such an anchor. It also names the stream's last event, so after an honest restore the servers' heads differed in most runs of seed 0 of `TestServersWithDifferentPeriodsConvergeAndReviveNobody`, which `-short` skips.

**A regression of that repair,** found in a test by a model acting as reviewer. It deferred an anchor that came without any range. An origin that continued that stream reached the anchor, and took a false digest that no peer adopted.
After its next restart, its members were gone from the other rosters again. Only a stream with deleted events now defers an anchor.

**Cost.** A withheld anchor is only in memory. After a restart in the middle of the fetch, the peers may audit that stream once, and its last event may differ if that one is deleted.

**Tests.** `TestFalseDeletionInAnEarlierStreamHidesNoMemberOfItsOrigin`, `TestRestoredServerConvergesWithAPeerThatHasDeletedItsLostEvents`, `TestRestoredServerAdoptsTheHeadOfAStreamThatEndsInADeletion`, `TestFalseAnchorInAReusedStreamHidesNoMemberOfItsOrigin`.
