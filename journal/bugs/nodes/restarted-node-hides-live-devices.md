# While nothing committed, the live devices of a restarted node were hidden as silent

**Found by** a model acting as tester, on real processes whose voters' fsyncs took 9 s.

**How it showed.** The other nodes removed those devices with `ENTRY_EXPIRED`, on their own server and on another, 0.1 to 0.3 s after a keep-alive (P6).

**Cause.** A restarted node has no replica of the leases before a core's first batch. It recorded no keep-alive, and answered the others' fetches with nothing, which they took for silence.

**Fix.** An edge records a resume's keep-alives even if it lacks the lease, up to 100,000 of them, and answers whenever no leader has updated its replica for 5 s. Nodes of release 0.4 read that answer.

**Test.** `TestLiveDeviceOfARestartedNodeStaysListedWhileNothingCommits`.
