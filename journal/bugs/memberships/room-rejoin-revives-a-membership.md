# A membership returned after its user had left the room and joined it again

**Found by** a model tester, on four real servers, in 4 of 6 runs. A user left a room and joined it again during a partition, and its server then crashed. At the heal another server removed the membership, showed it again for under a second, and removed it again (P3).

**Cause.** A third server's answer brings control events at once, and call events a second later. The leave of the room hid the entry, and the join made it admissible again. A server that had neither then forwarded a renewal from before the partition.

**Fix.** A forwarded renewal returns no entry that the room's state has excluded, while the forwarder lacks control events of the origin, or the origin's events are still being fetched.

**Rejected, by reasoning.** Requiring a renewal from after the exclusion would split the rosters for up to 35 s, if the origin is dead and only one server saw a ban before its revocation.

**Cost.** After a revoked ban, an unreachable server's member can return a few seconds later.

**Test.** `TestForwardedRenewalReturnsNoMembershipThatLeftWithItsUser`.
