# An end of the call from before a user's first join ended his rejoin

**Found by** a model tester, on three real servers, in 3 of 3 runs.

**Symptom.** A moderator ended the call while another server was cut off. A user then joined there, lost his lease, and rejoined automatically. The heal ended his call for good. The removal of a user did the same.

**Cause.** Every removal that [arrived after the lease had fired](rejoin-undoes-removal.md), and was no ancestor of the entry, counted as a later decision. An end that names none of a device's memberships
may precede them, or follow their expiry, and the event did not say which.

**A fix that was undone.** A removal carried its origin's position in each call stream, and was ignored if it lacked the first join and was also dated before it.
A model developer then showed, in a test of the core, that a lagging clock let a device rejoin after a removal that had followed its join and its expiry during the cut.
No promise may depend on wall clocks, and a device that outlasts a removal is worse than a join by hand.

**Rejected.** Dates alone: a moderator's lagging clock would admit the rejoin of a member whom it knew. Positions alone: an end during the cut, after the lease had fired, would forbid no rejoin.
Ancestry of the user's room join: he may have been in the room for long. The clock offset at the heal: the clock may have been corrected since the removal.

**Still open.** The rejoin is ended. No message crosses the cut, so the events of both orders [differ only in their dates](rejoin-invariant.md#what-needs-a-clock).

**Test.** `TestRemovalDuringACutEndsTheRejoinsOfAnEarlierJoin` in `internal/core`. Its unknown join under a lagging clock failed with the undone fix.
