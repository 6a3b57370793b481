# A restored server never got the stays of a room that it had left

**Found by** a model tester, on real processes. It is a gap in the [comparison of idle rooms](../recovery/history-idle-rooms-not-restored.md).

**How it showed.** A server's last user left a room, and the server later restored a backup. `user export` exited 0 without stays that it had listed before, and that a peer still had. One was
of its own user, acknowledged while its mirrors were down (P1).

**Cause.** A former server was served only control events.

**Fix.** It may fetch its own call events, and each other call stream for as long as the events' control parents precede an accepted join of one of its users, or the event that ended one. It
gets the deleted ranges too, or an erasure would end the fetch.

| Rejected | Why |
| --- | --- |
| Serve what does not descend from its last exit | A banned server can sign a leave on old parents at any time, and nothing descends from that. |
| Store the watermarks at the exit | Earlier exits, and peers that entered later, have none. |

**Cost.** A fetch by a former server takes one pass over the room's control graph, in the core's turn. It is charged to that server's quota.

**Not covered.** A peer of release 0.2 still [serves only control events](../upgrades/export-omits-what-an-old-peer-refuses.md). A stream ends at its first event that follows a control event which the exit had not seen, and a join that was only
revoked covers no later event. As before the loss, a stay that outlasted the exit has no end on the former server.

**Tests.** `TestRestoredServerFetchesTheStaysUpToItsExitFromARoom`, `TestRestoredFormerServerListsNoStayThatOutlastedItsExit` and `TestExitFilterEndsAtTheExitOfAServer`.
