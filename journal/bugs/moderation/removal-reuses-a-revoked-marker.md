# A removal after a revoked one missed an expired device

**Found by** a developer, from the code of [a related bug](../memberships/revoked-call-end-ends-rejoins.md), and reproduced in a test of the core. A moderator removed a user while a demotion was cut off. The user joined again, and that lease expired.
After the heal another moderator removed all of the user's devices, but the expired one rejoined automatically.

**Cause.** An `Expiry` has the number of the user's removals, and only a higher number forbids the rejoin. The revocation lowered that number, so the next removal only restored it.

**Fix.** A new removal also counts the markers of revoked ones. The event's format is unchanged, so a home server of release 0.2 obeys it too.

That missed three cases: over 64 revoked removals, which a model developer found, and two that a model tester found. The revoked removal's sender had since removed a single device, or the new removal came from release 0.2.
So the home server now also traces the highest marker to the removal that added it. If an ancestor of that removal had the marker already, and the removal does not precede the membership, it forbids the rejoin.

**Rejected.** Ancestry alone: the removal of one device would forbid the rejoin of the user's others.

**Cost.** 8 bytes in the event for each revoked removal, of which at most 64 count. Each check of a rejoin whose user was once removed reads that user's removals.

**Later.** [Concurrent removals](../memberships/concurrent-removals-spare-a-rejoin.md) shared a number, and [the baseline](../memberships/rejoin-invariant.md) replaced the trace.

**Tests.** `TestRemovalAfterARevokedOneForbidsARejoin`, `TestRemovalAfterManyRevokedOnesForbidsARejoin` and `TestRemovalThatReusesARevokedMarkerForbidsARejoin`.
