# Joiners behind a thin link added leavers when that link was replaced

**Found by** a model acting as tester, [on real processes](../../decisions/checking/fragments-and-leases-review.md), and traced in the simulation.

**How it showed.** 100 members sent 200 updates a second over 128 kbit/s, while others left and joined. Without any cut, the link moved to a relay and back. Joiners then added members over 10 s after their leaves (P3).

**Cause.** A peer is [cut off](../../decisions/failures/addition-age.md) after 4.5 s without a message, and readers then get its members without evidence. The time of the last message belonged to the link.
After a replacement only the last applied renewal counted, which a backlog makes old. One tick in that state released every held member.

**Fix.** That time outlasts a link that has carried a renewal. A link without one still counts for nothing, so a crash loop ends no wait.

**Result.** Twelve simulated runs had 32 to 256 kbit/s, and no cut or one of the direct path for 3.5 or 12 s. Before, five of the six that were run had late additions. Now two have, both with the cut of 12 s at 64 kbit/s or less.
There the relayed link took 7.7 s or more to come up, and had a round trip of 2.4 s or carried nothing, so the servers were not connected. The real processes were not run again.

**Cost.** After a cut, a joiner gets the members of a peer with a backlog up to 4.5 s after its link has closed, instead of at once.

**Test.** `TestPeerWithABacklogIsNotCutOffByTheReplacementOfItsLink`.
