Superseded by [the state machine of a room's completeness](../../decisions/roster/room-sync.md).

# After a pause, a new stream adds the leavers of a starting peer

**Found by** a model acting as tester, with a history checker on real processes.

**How it showed.** A server was paused for 12 s. Another, whose members had left meanwhile, restarted 1.7 s before the pause ended, with its second mirror down.
A new `WatchRosters` stream on the first listed the leavers 6 to 19 s after their leaves (P3), in the traced run for 25 ms. Without the restart it does not.

**Cause**, inferred from the logs. The link is up at once, but the recovering server sends no leave yet. The paused server ends its catch-up after 2 s, since `setCatchUpDeadlines` allows only for a peer's round trip.

**Open.** No fix was tried, for lack of time. The paused server could await a linked peer for longer, which would delay its own devices' resumes.

**Test.** `TestPausedServerAwaitsTheLeavesOfAStartingPeer`, expected to fail.
