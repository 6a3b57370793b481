# A hung read on the leader stopped the whole server

**Found by** a model tester, who blocked the leader's `pread64` and asked for an old room.

**Symptom.** No election followed, all nodes were ready, and peers dropped every member after 35 s.

**Cause.** The core reads in its event loop. Raft needed no disk meanwhile, and went on sending heartbeats. The only probe of the core blocked with it, in the goroutine that sheds devices.

**Fix.** `stallMonitor` times every read of the store and the probe of the core. After 3 s the node reports a problem. A leader with a problem hands over to a
voter without one (`node/step_down.go`), and is then unready and sheds its devices. The run cannot stop while its loop is blocked, and its roster streams would send keep-alives for ever, so the
gateway closes the connections of the requests that are running.

A leader without such a successor goes on leading, and the server is unready once its core has not answered for 6 s.

A leader whose transfer fails must not serve again in that term, and as Raft's leader it would refuse every vote. The library has no call to step down, so the node starts Raft again.

**Cost.** A turn of the core that takes 3 s for any reason causes a failover. For a minute afterwards that node allows 6 s, so slow disks on all nodes do not pass the leadership around.
Reads that take over 6 s on all nodes still do.

**Tests.** `TestLeaderWithAHungReadIsReplaced` fails without the fix. `TestLeaderWithAProblemHandsOver` and `TestLeaderVotesAgainAfterAFailedHandOver` cover the handover, and `TestStalledLeaderWithoutASuccessorIsNotReady` its absence.
