# A copied node counted an empty node as an original

**Found by** a model tester, in a review of [the fix for copies that confirm a paused leader](copies-confirm-a-paused-leader.md).

**How it showed.** The leader of three nodes was paused, and the others committed a ban. The mirrors stopped. One follower then started without its data directory, and the other from an older copy.
The old leader resumed, and admitted the banned user, who decrypted frames (P1, P4).

**Cause.** An empty node adopts the group of any leader that it hears, and has no mark. The copy counted voters by their addresses, so it saw a majority of originals, and forced no election.

**Fix.** It counts them by their node IDs.

**Cost.** A copy from before the replacement of another node's database can cause one failover.

**Tests.** `TestEmptyNodeDoesNotMakeACopyConfirmAPausedLeader`. The tester's script on real processes passes with the fix.
