# A series of failovers kept silent devices

**Found by** the developers, as a known limit. A model tester showed it on five real nodes.

**How it showed.** Five leaders in a row were paused just after their elections. Silent devices stayed for 33.7 s (P2).

**Cause.** No leader committed for 5.6 s. The next one took its replica of the leases, then over 5 s old, for a sign of an outage, and began a grace period.

**Fix.** A node that has run and heard a majority throughout continues from a replica of up to 8.5 s (`server/handover.go`). The edges have taken the keep-alives
meanwhile, and no lease with a gap under 15 s can be due by then.

**Cost.** None that was measured.

**Not fixed.** A longer series, and a leader that has no replica. With an older one, a lease can be due before its device has left a lost node, and avoiding that needs the other
nodes' replicas.

**Test.** `TestSeriesOfFailoversExtendsNoLease`. Pausing the leaders, as on real nodes, did not show the fault in the simulation: a leader that woke
applied its own last seal, which refreshed its replica. The test isolates them instead.
