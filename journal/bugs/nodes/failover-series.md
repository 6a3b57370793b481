# A series of failovers kept silent devices

**Found by** the developers, as a known limit. A model tester showed it on five real nodes.

**How it showed.** Five leaders in a row were paused just after their elections. Silent devices stayed for 33.7 s (P2).

**Cause.** No leader committed for 5.6 s. The next one took its replica of the leases, then over 5 s old, for a sign of an outage, and began a grace period.

**Fix.** A node that has run and heard a majority throughout continues from a replica of up to 8.5 s (`server/handover.go`). The edges have taken the keep-alives
meanwhile, and no lease with a gap under 15 s can be due by then.

**Cost.** None that was measured.

**A longer series, and a leader without a replica,** stayed open at first: a lease can then be due before its device has left a lost node. A model developer who had not written that argument
found that it calls for a wait, but not for a whole grace period. Two changes followed.

- A leader whose replica is over 5 s old or missing asks the other nodes for theirs, for up to 300 ms, and takes the newest (`edgelink/leases.go`). Without that, a restarted node removed a device 12 s after its last keep-alive (P6).
- After a series of 8.5 to 30 s the leader keeps the leases and begins a grace period. A lease still fires 27 s after its last keep-alive, once the edges have passed on theirs (`fireDueLeases`). The silent
  device of a series of 10 s had stayed for 37 s.

**Their cost.** Up to 300 ms in such a takeover.

**That second change ended live memberships.** A model tester noted it, and the simulation showed it after series of 20 to 28 s. Only the node that was lost last had its devices' keep-alives, and their
27 s ended before they had moved. It also failed `TestSeriesOfFailoversLongerThanALeaseEndsOnlyASilentMembership` in 1 of 108 runs. A longer wait would keep a silent device beyond 30 s, so the
leader needs the missing input: while its replica is 5 to 30 s old, each node fetches the keep-alives that the others have received, twice a second (`server/keep_alives.go`). That costs a
connection and a copy of the leases for each fetch, and a new node protocol, which a node of release 0.2 refuses. Test: `TestLongSeriesOfFailoversEndsNoLiveMembership`.

The first version of that fix counted only attached devices, so one that reconnected during the series still rejoined, and the test failed in 2 of 15 runs. An edge now computes the membership ID of a
pending resume too (`TestLongSeriesOfFailoversEndsNoMembershipOfAMovedDevice`).

**Not fixed** (in part [superseded](../../decisions/failures/deadlines-across-failovers.md)). A device whose 30 s end within the series. A leave needs a commit, and by assumption no leader lives to make one. Such a device then gets the whole grace period, since an earlier leave could only break P6.

**Failed attempt.** A build fired such a lease as soon as the edges had passed on their keep-alives. In the simulation the silent device then stayed for 33 to 34 s instead of 41 to 42 s, which still breaks P2. With the fetch of keep-alives
disabled, as beside nodes of release 0.2, nine series of 26 to 28 s ended 72 live memberships instead of 56. It was dropped. Hiding the device without a commit fails too: only a leader talks to peers, and each can be lost before its first message.

**Tests.** `TestSeriesOfFailoversExtendsNoLease`, `TestSeriesOfFailoversLongerThanALeaseEndsOnlyASilentMembership` and `TestLeaderWhoseEdgeNeverLinkedTakesTheLeasesOfAnotherNode`.
Pausing the leaders, as on real nodes, did not show the fault in the simulation: a leader that woke
applied its own last seal, which refreshed its replica. The test isolates them instead.
