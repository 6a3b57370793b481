# The writes of a cut or a heal congested a large server's host for 8 s

**Found by** a model acting as tester, with `peak` in halves and `city-cut` [on separate machines](../../decisions/checking/limits-on-separate-machines.md). Devices of a server with 17,600 lacked keys and members from 6 to 13 s after the heal (P3, P5), and also 13 s after the cut.

**Cause.** An unused packet budget was at its ceiling. The writes for nearly all devices went out within 2 s, and in one of those the host dropped half of its packets. Retransmissions in both directions then filled its network, whatever the budget did.

**Fix.** A sudden load [starts at a rate that the host has carried](../../decisions/failures/burst-limit.md), and that rate grows by a third each second.

**Cost.** On a host without such a limit, the writes of a large cut or heal wait too: up to 0.6 s in the runs.

**Test.** `TestSuddenLoadLosesFewPacketsOnASlowerHost` loses 50% of its packets without the fix, and 5% with it. [A host below 25,000 packets a second](../../../test/known-issues/cut-under-a-packet-limit) is not helped.
