# After a failover that followed a start, a stream had an unresumed member as absent

**Found by** the simulation, once its checker no longer excused rolling restarts. Real processes were not tried.

**How it showed.** With 0.1 s between the restarts of three nodes, 16 of 140 runs broke `P8.wrongful_expiry`. A new leader's first `WatchRosters` response omitted a device 8 s after its last keep-alive, which the previous leader had listed.

**Cause.** Nodes that have just rebooted elect a leader that counts as a start, and lists an unresumed member only if another server shows it. Its successor must learn that again, and skips the catch-up. `RequireRoster` let a read pass in two intervals:

- After the peer's summary, and before the next tick restated the absences. It judged the present policy, while the roster still had the stated one. This was the case of the rolling restart.
- Before the summary, if the peer had no member in the call. A read awaits only peers with entries, and the 3 s for which it awaits resumes count from the server's start.

I first took the second interval for the whole cause. My test of it passed without a fix, because its peer had a member, and a log of both policies then showed the first.

**Fix.** A read of a room with an omitted unresumed member waits in both intervals. Inheriting the listing from the edge was rejected: during the hold an edge cannot tell a listed member from an omitted one, and the previous leader may not have heard the peers either.

**Cost.** Such a read waits for the room's peers, at most 7 s after the election, and for an unlinked one only until it has been silent for 2 s. The member is then omitted, as after a start without that peer. Rooms without an unresumed member run no new code.

**Tests.** `TestFailoverAfterAStartOmitsNoUnresumedMember` opens a stream every 5 ms. Without the fix, 29 or 30 of 201 omitted the member if the peer had none in the call, and otherwise 1 of 202 in two of three runs. `TestRollingRestartWithoutAPauseKeepsThePromises` has the gap of 0.1 s.
