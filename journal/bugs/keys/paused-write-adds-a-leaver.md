Superseded in part by [held-additions](../../decisions/interfaces/held-additions.md): the SDKs' part.

# After a server's pause, devices and streams added members that had left

**Found by** a model developer, on real servers at 8b06ebb, in one of two runs with five pauses of 14 s each.

**How it showed.** 0.3 s after its server resumed, each of two devices added a member of another server that had left 13 s earlier (P3).

There were four gaps in [the earlier fix](stale-additions.md).

| Cause | Evidence | Fix |
| --- | --- | --- |
| The first batch after the catch-up marked the replica as recent before its removals had reached every room | A repeated violation came at the end of the catch-up. A build with logging saw one such write, in a run without a violation | The mark follows the rooms |
| A pause between the check and the stamp made an old frame look recent | That build saw one stall there | A frame that may add a member is stamped with the time of the check |
| After a pause inside the write, the answer to a keep-alive ended the device's wait before the catch-up | That build saw one pause there | If the socket did not take an addition before the replica became stale, that device's writes wait for the next seal |
| The catch-up ended after 2 s, before a distant peer had a new link | At a round trip of 800 ms, eight pauses gave 8 late additions on devices and 1,184 on new streams. With the fix there were none | After a stall, a peer that was heard until then and has shown members gets eight round trips, up to 6 s |

The first is the likely cause of the report, which had suspected the third. No violation occurred in a run with logging.

**Rejected.** A wait in the SDKs for each origin's confirmation needs a bound for a dead origin, and helps no stream. A longer catch-up for every peer would cost each stall 6 s while one server is down.

**Cost.** If a peer with a round trip of over 250 ms is lost during a pause, the server is unready for up to 6 s instead of 2 s.

**Not covered.** No server can recall bytes that a pause holds inside a write. A stream's reader must time out after 3 s, as both SDKs do, and an SDK of release 0.2 applies a late frame.
That is a [limit](../../../test/known-issues/paused-write-adds-a-leaver).

**Tests.** `internal/edge/stale_test.go`, `TestFrameIsStampedWithItsCreationTime` and `TestPausedServerAwaitsTheLeavesOfADistantPeer`.
`TestUnconfirmedFrameReleasesNoLateAddition` stays as a known issue, since a server of release 0.2 still sends its sequence of frames.

## Two further gaps

A model developer found both in the code. The first was shown only by tests. A model acting as tester showed the second on real servers.

| Cause | Fix | Tests |
| --- | --- | --- |
| The last messages of a connection that closed before the catch-up had a recent stamp, so the device applied the late addition | They repeat the stamp of [the preceding frame](../sdks/closing-error-releases-an-addition.md) | `TestClosingErrorHasTheCreationTimeOfThePreviousFrame`, `TestLastFrameAfterALateAdditionHasItsCreationTime` |
| After a second stall, a peer that had yet to renew counted as lost, and got only 2 s. In the simulation a new stream then added the leaver | A peer that was still awaited gets its time again. A stall of under 3 s does not count towards that time | `TestTwicePausedServerAwaitsTheLeavesOfADistantPeer` |

**Cost.** If a distant peer is lost, and the server pauses again within each wait of up to 6 s, it stays unready until that peer's members leave its rosters, after about 35 s. See `TestRepeatedlyPausedServerStopsAwaitingALostDistantPeer`.
