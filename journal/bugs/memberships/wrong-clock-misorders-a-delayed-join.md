Superseded by [the order of joins on the elapsed clock](../../decisions/roster/join-order.md).

# A clock error of 4 s let a delayed join undo the end of a call

**Found by** a model acting as tester, on real servers.

**How it showed.** A server was down while one of its devices asked to join and a moderator elsewhere ended the call, 2 s apart. If the moderator's clock was behind, the earlier join was admitted. If it was ahead, the later join ended. Kicks and removals did the same.

**Cause.** Without a recent confirmation of a peer, [the date of its removal](delayed-first-join.md) was compared with the local wall clock.

**Fix.** A link's hello states the peer's wall time. The part of the difference that the handshake's duration cannot explain now corrects the dates of that peer's removals, for 30 s. Clocks that agree get no correction.

**Cost.** An error of up to two round trips remains. A clock that goes wrong between the removal and the new link now misdates it.

**Open.** Two cases remain. An older link would need the wall time in each renewal, and a failover the previous leader's. Both are new messages, and were not built.
A third would need a new field. An event is dated after the one that it replaces, so a kick from a clock that is far behind carries the date of the user's join, and the correction makes it too late.

**Test.** `TestCallEndOfAPeerWithAWrongClockIsOrderedAgainstDelayedJoins`.
