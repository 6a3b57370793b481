Superseded by [the order of joins on the elapsed clock](../../decisions/roster/join-order.md).

# A restart with a wrong clock misdated an earlier removal

**Found by** a model acting as tester, on real servers. It is a cost of [the correction of a peer's dates](wrong-clock-misorders-a-delayed-join.md).

**How it showed.** A moderator ended the call 2 s after a delayed join was requested, under right clocks. The moderator's server then restarted with a clock error, and the join was admitted.

**Cause.** The offset from the new link's hello is applied to the events of the peer's previous run.

**Failed attempt.** Correcting only the events of the incarnation that the peer's last renewal named fixed the entry into a room, but not a restart of the device's server. There the events appear to precede the first renewal.
The hello would have to name the incarnation of the streams. The correction stays, since without it a clock that is merely wrong has the same effect.

**Test.** `restart-misdates-an-earlier-removal`, which is expected to fail.
