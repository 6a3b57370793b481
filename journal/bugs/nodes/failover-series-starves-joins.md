Superseded by [the state machine of a room's completeness](../../decisions/roster/room-sync.md).

# A series of failovers starved joins while a peer was down

**Found by** a model acting as tester, with a history checker on real processes.

**How it showed.** One server of a room was down, and another lost eight leaders in a row, each of which served for under 2 s. A join took 14.7 s (P8).

**Cause.** [The wait for the peers after a failover](../moderation/call-end-misses-a-join-of-an-outage.md) introduced it. Each leader began the 2 s for the silent server again, and the limit of 7 s counted from its predecessor's last write.

**Fix.** A device's join also stops waiting 7 s after its request. Such a join precedes the last outage, so it is concurrent with the events of that outage.
The age is the one that [the wait for a mirror](failover-restarts-the-mirror-wait.md) uses. The tighter bound of delayed joins failed, because it omits the time for which an edge has held the join.

**Cost.** Such a join can be admitted just before a ban from the last outage arrives and ends it. A join still takes over 7 s in such a series, and a leader that is lost just then adds its failover.
Automatic rejoins and requests over HTTP state no age of their own. They wait until a leader has served for 2 s, since they could otherwise miss an earlier removal or join.
That is a known issue, which the wait introduced, and no fix of it was tried.

**Tests.** `TestSeriesOfFailoversWithAnUnreachablePeerStarvesNoJoin` in the simulation, and `TestSeriesOfFailoversWithAnUnreachablePeerStarvesNoCallEnd`, which is expected to fail.
