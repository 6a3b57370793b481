# A dead relay held up a report of lapsed leases

**Found by** `TestLapseReportIsRelayedBesideOneForADeadServer`, which failed in 24 of 900 runs, and in 17 of 900 in release 0.4.

**How it showed.** While a report to a hung server held all shared relayed paths, a report to another server, which needed a relay, timed out.

**Cause.** Each report had one path of its own, and chose its relay at random. If that was the hung server, the path stayed taken until the handshake's timeout.

**Fix.** A report may start another path of its own every 0.5 s. The same test, unchanged, then passed 800 of 800 runs.
