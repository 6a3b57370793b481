# A flood of joiners mutes the members

**Found by** a model developer, in the simulation, while measuring the [joiners' backoff](../keys/late-keys-and-joiners.md). It was not run on real processes.

**How it showed.** 2,500 joiners dialed a server that could send 400 packets a second for its 200 members. It tried to send about 2,900 a second, 86% were dropped, and the members'
frames failed in 93% of the checks (P5).

**Cause.** The kernel answers a dial before the budget sees it. The Go SDK repeats an unanswered dial every 0.5 s, and backs off only from one that got a connection.

**Not fixed.** Rarer dials would only raise the size of the flood, and a join must still complete within 10 s of a server's return. A fix has to drop dials before the kernel answers them.

**Test.** `test/known-issues/flood-of-joiners-mutes-members`.
