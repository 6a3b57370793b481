# A removal after a revoked one missed an expired device

**Found by** a developer, from the code of [a related bug](revoked-call-end-ends-rejoins.md), and reproduced in a test of the core. A moderator removed a user while a demotion was cut off. The user joined again, and that lease expired.
After the heal another moderator removed all of the user's devices, but the expired one rejoined automatically.

**Cause.** An `Expiry` has the number of the user's removals, and only a higher number forbids the rejoin. The revocation lowered that number, so the next removal only restored it.

**Fix.** A new removal also counts the markers of revoked ones. The event's format is unchanged, so a home server of release 0.2 obeys it too.

**Cost.** 8 bytes in the event for each revoked removal, of which at most 64 count. A model developer showed that the bug remained after 70. So from 65 markers on, the home server
refuses the rejoin after any removal of that user that does not precede the membership in the graph, even one of another device.

**Limit.** Two removals that are concurrent share a number. A device that joins between them, unseen by the second moderator, stays whether or not its lease expires.

**Tests.** `TestRemovalAfterARevokedOneForbidsARejoin` and `TestRemovalAfterManyRevokedOnesForbidsARejoin`.
