# `WatchRosters` sent keep-alives while its disk hung

**Found by** a model tester.

**How it showed.** As a lead, from the code. In the simulation, a stream stayed open and empty while a leave waited for the disk.

**Cause.** [Keep-alives](specs-watch-stream-hangs.md) bypass the commit pipeline, and changes do not.

**Fix.** When a keep-alive is due and a sync has taken 3 s, the stream ends as `UNAVAILABLE`. That is the age at which a late addition already ends it.

**Cost.** Each sync of over 3 s can make an SFU read the rosters again.

**Test.** `TestWatchEndsWhileAHungDiskHoldsALeaveBack` in the simulation.
