# A critical alert fired for a healthy peer

**Found by** a model tester, on two real servers. The stale lag was a lead of the same tester.

**Symptom.** While an application polled an idle room on one server, `RollcallRenewalsStale` fired for the other. That peer's replication
lag also kept its last value for ever.

**Cause.** Reads keep a room loaded only where they happen. The peer unloaded it, and had no reason to renew.

**Fix.** A peer has these two metrics only while it has call entries in a loaded room, or is renewing. Entries that have expired count, so
the alert stays on for a stalled peer.

**Tests.** `TestPeerThatUnloadsAnIdleRoomHasNoRenewalMetrics` and `TestStalledPeerWithMembersKeepsItsRenewalAge` in the simulation.
