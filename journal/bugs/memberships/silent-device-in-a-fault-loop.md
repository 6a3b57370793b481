# A series of pauses or restarts kept a silent device, and expired live ones

**Found by** a model tester, on real servers. The developers had listed the second effect as a known limit.

**How it showed.** With a pause of 1.2 s or a crash every 8 s, a silent device stayed on its neighbours' rosters for 124 s, until the loop ended (P2).
Meanwhile the server sent no full renewal, so after 35 s each start hid its live members on other servers (P3, P6).

**Cause.** Each fault began a new grace period, in which no lease fires.

**Fix.** An absent membership adds up the time in grace periods for which the server would have taken its resume (`core/call/silence.go`). The sum is stored, and a
keep-alive resets it. The lease fires at 15 s, or, once the entry's TTL has ended, at 5 s from earlier periods. Full renewals then return. One period
counts for at most 9 s, and time in which handshakes wait does not count.

That first fix was incomplete, as another model developer found with a crash loop under churn: if devices keep vanishing, one is always absent, and no renewal is full.
While partial renewals arrive, a peer now keeps an unresumed entry for 35 s from the last one that covered it.

**Rejected.** Firing at a sum of 9 s would evict a device 3 s after a second restart. Only hiding the entry would leave the renewals partial, and the attendance too long.

**Cost.** A write each second for each absent membership. A device that missed 5 s or more after earlier returns can lose its membership less than 5 s after
the next one; a true roster wins there. After 35 s without a full renewal, every start still hides live members on a server of an earlier release until they resume. An [outage after the loop](../recovery/outage-after-a-crash-loop.md) was fixed later.

**Tests.** `TestSeriesOfFaultsKeepsNoSilentDeviceAndExpiresNoLiveOne` and `TestCrashLoopInWhichDevicesKeepVanishingExpiresNoLiveOne`. `TestDeviceThatResumesLateAfterEachRestartKeepsItsMembership` guards P6.
