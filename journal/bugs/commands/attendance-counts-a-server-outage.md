# Attendance counted a home server's outage as presence

**Found by** a model acting as tester.

**How it showed.** Two users attended for 3 s, and their server was then down for 70 s. `history` gave them 74 and 92 s.

**Cause.** A leave is dated when it is written.

**Fix.** The leave of a device that has not resumed has `follows_outage` if the run began over 20 s after the last commit, or at an unknown time. `left_at` and `duration_s` are then empty.
Stating the last keep-alive was rejected: keep-alives are not stored, and the last commit of a quiet call can be an hour before the outage.

**Cost.** Such a row has no duration, even after a short restart of a server that had written nothing for 20 s. Release 0.4 ignores the field.
A second, short restart before the leave is written hides the first outage.

A review found more cases, and [changed the rule](attendance-misjudges-an-outage.md).

**Tests.** `TestOnlyTheLeaveOfADeviceThatMissedALongOutageIsMarked` and `TestLeaveAfterAnOutageHasNoTime`.
