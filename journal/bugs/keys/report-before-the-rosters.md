# A restarted server made a sender switch to a key that a resuming device lacked

**Found by** `TestErasureUnderAWrongClockKeepsLaterStays`, in 7 of 80 runs on a loaded machine.

**How it showed.** A member left just before its server restarted. Another device of that server, which was about to resume, could not decrypt a remote sender's frame.

**Cause.** The links come up before the core sends the edge its rosters. The edge took the rotated key's room for an unknown one, and sent a report that confirmed no recipient.
A sender switches once every server has reported.

**Fix.** The edge sends no such report until it has applied the rosters. The device requests the key when it resumes.

**Cost.** As after a lost report, the sender uses its old key for longer, at most until it expires. That keeps P4's bound.

**Tests.** `TestEdgeReportsAnUnknownRoomOnlyOnceItHasTheRosters`. The test that found it then passed 150 of 150 runs.
