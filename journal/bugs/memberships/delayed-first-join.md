Superseded by [the order of joins on the elapsed clock](../../decisions/roster/join-order.md).

# A delayed first join undid a kick, and restarted an ended call

**Found by** a model tester, on real servers.

**How it showed.** A device began to join while its network was stalled for 8 s. After 2 s a moderator kicked its user, or ended the call. The `Join` was then admitted.

**Cause.** The time of a join's decision was compared only with other joins of the same device.

**Fix.** The home server dates each end of the call, removal of a whole local user, and exit of a local user from the room (`core/call/removals.go`).
One that the resolved state accepts, and that falls between a join's decision and its admission, ends the membership in either order of arrival.
The date is exact for the server's own event. Another server's event is later than that server's last confirmation, and earlier than its arrival.
Its `created_at_ms` counts only between those bounds. The last date is stored, for a join that waits through a restart.

**Rejected.** Dating an event by its arrival would refuse the join that makes a server enter a room, or catch up, because old events arrive then.

**Cost.** Two point reads for each first join. If the moderator's server has a wrong wall clock, the date can be its last confirmation, so a join that was
decided up to 1 s before the event, or during a cut, counts as concurrent and stays. If the wrong date falls into the delay of a later join, that join ends, and
the user's next one succeeds.

**Tests.** `TestDelayedFirstJoinUndoesNoLaterDecision`, with three decisions in four orders. `TestJoinRightAfterTheEndOfTheCallStays` guards the other side.
