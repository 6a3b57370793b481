# A server on thin links asked for forwarded renewals, which filled those links

**Found by** a model acting as tester, in `faults-disks` on real processes, while each link of one server had 64 kbit/s. Release 0.4 has it too.

**How it showed.** That server lacked joins and leaves for over 10 s: 80 to 160 violations of P1, P2 and P3.

**Cause.** Events and keys kept one link about 3 s late. From 2.5 s the server listed that peer as unreachable, and every other peer then sent summaries of all shared rooms.
That made their links late too. The queues of events grew to 190 KB in 20 s.

**Fix.** A peer whose renewals keep arriving on its link is listed only once they are 5 s old. The next run had no violation, and no queue of events above 15 KB on the two links that were traced.

**Cost.** Behind a link that is 2.5 to 5 s late, no third server supplies that peer's renewals sooner. Thin links that fall over 5 s behind still begin the same growth.

**Test.** `TestRenewalsThatWaitOnAThinLinkAreNotRequestedFromOthers`.
