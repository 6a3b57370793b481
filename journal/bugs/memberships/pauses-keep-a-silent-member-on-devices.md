# A series of pauses kept a silent member on the devices of its server

**Found by** a model acting as tester, on real processes.

**How it showed.** A server ran for 0.3 s and was paused for 2 s, in turn. Its API and the other servers dropped a silent device within 55 s, but its own devices listed that one for 76 s (P2).

**Cause.** A server's devices keep its absent members during a grace period, and each pause begins one. The leave waits until the member has missed 5 s in which the server ran.

**Fix.** An overdue member is hidden from the devices too once it has been silent for 55 s and absent for 9 s. Its membership remains (P6), and a keep-alive shows it again.
Counting the room's grace from the first period of a series was rejected: one silent device would then make a later long pause hide every member.

**Cost.** If a server is paused for over 55 s, and again for 9 s before it has read a live member's keep-alive, its devices drop that member with `ENTRY_EXPIRED` until it has. The API and the other servers already did. [That now takes more pauses](second-pause-hides-live-members.md).

**Test.** `TestSeriesOfPausesHidesASilentMemberFromTheDevicesOfItsServer`.
