# The checker demanded an addition that a leave had superseded

**Found by** a model, in two runs of `city-cut`: four reports of `P3.rosters_disagree`, 12 to 15 s after the heal.

**How it showed.** In each, an expired member returned to a device's roster 2 to 5 s after the heal, and hung up within 2.2 s of that, or had just done so.
The server's `WatchRosters` stream never added the member, and reported its leave.

**Cause.** Each reader's addition is [judged at its own write](../../decisions/failures/addition-age.md), so a stream can withhold one that a device gets. After the leave, P3 forbids the addition.
The checker still required it, 10 s after the device's. The reports do not date the stream's leave, so that these four were in time is inferred.

**Fix.** A leave on the stream within those 10 s satisfies the rule. A later one, and a device that keeps the member, are violations as before.

**Test.** `TestLeaveOnTheStreamSupersedesADevicesAddition` checks both limits.
