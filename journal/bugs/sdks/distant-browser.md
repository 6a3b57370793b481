# A distant browser lost its membership in a restart

**Found by** the developers, as a known limit. A model reviewer refuted their argument that no fix exists.

**How it showed.** A browser with a round trip of over about 500 ms, which could reach its restarted server only at the end of P6's 5 s, had to rejoin.

**Cause.** It first probes `/healthz` and then opens its WebSocket, so its `Join` needs 6.5 round trips. That missed the grace period of 9 s.
The argument held that a longer period breaks P3's 10 s. But a period that [waiting handshakes prolong](../overload/slow-resumes.md) already keeps the rosters in agreement.

**Fix.** The probe carries the resume mark, in the released SDK too, and arrives after 2.5 round trips. The grace period now lasts until 5 s after a probe with a valid mark. It was [later limited](../memberships/probe-keeps-other-silent-devices.md) to the probing device.

A mark can be replayed, and a browser whose WebSockets are blocked probes for ever. So the hold ends 20 s after the last resume, and unlike a waiting handshake
a probe does not stop the count of a [silent device's grace](../memberships/silent-device-in-a-fault-loop.md).

**The same mistake nearby.** A leader that merged two batches of another node's edge dropped the second one's report of waiting handshakes. It now keeps both reports.

**Cost.** After a restart, a silent device gets its leave up to 5 s after the last probe, and at most 20 s after the last resume. A leader of release 0.2 ignores the report.

**Not fixed.** Beside a server of version 0.1 the period lasts 7 s, which a probe or a `Join` at a round trip of over about 400 ms misses.

**Tests.** `TestDistantBrowserKeepsItsMembershipThroughARestart` fails without the fix. Its device is the Go SDK with a browser's probe and round trips; no real browser was run.
`TestProbesKeepNoSilentDevice` guards P2.
