# With fsyncs of over 2 s, no leader was ever elected

**Found by** a model tester, who delayed every fsync of three real nodes by 2.5 s.

**Symptom.** The term grew, and no election was won. Two slow followers alone made the leader step down.

**Cause.** A vote and an acknowledgement each take an fsync, and the election timeout is 1 s. A node that waits for its disk looked like a dead one.

**Fix.** Its watchdog now tells the others that it waits. While a majority needs such nodes, the others stop Raft's timers (`extendDiskWaits`). A slow minority is
still replaced after 1 s. A backoff of the timeout was the alternative: it needs several failed elections, and slows the next real failover.

**Cost.** A leader whose majority has hung disks steps down after about 11 s instead of 2 s, and requests wait that long. A round of over 10 s still counts as a lost node.
Nodes of an earlier release neither send nor get the notices.

**Tests.** `TestSlowDisksElectALeaderAndKeepTheCall` and `TestStatusHasTheProblemOfANode` fail without the fix.
