# A joiner's first retry hint took 13 s (K28)

**Found by** a model reviewer, in [runs on real processes](../../decisions/checking/promise-audit.md). A model developer reproduced it in the simulation.

**How it showed.** At a round trip of 800 ms, about 30 of 600 joiners of an overloaded server had neither a roster nor a hint after 10 s.

**Cause.** Handshakes were admitted in order, and refused after 7 s. In a lasting overload, every admitted one had thus waited almost 7 s. Its round trips, the join's own wait and two writes followed.

**Fix.** A handshake that has waited 3 s yields to later ones. The rate of admissions is the same, and the others get their notice after 7 s as before.

**Rejected.** A shorter wait: the SDKs of release 0.2 back off only after 5.5 s. No admission after 3 s: a burst of joins, or of resumes without a mark, would leave capacity unused.
So a dial was still admitted late if no other had arrived in the last 3 s, until [a later fix](late-retry-hint-after-a-burst.md).

**Test.** `TestJoinerHasARosterOrARetryHintInTime`.

The fix also lets [a resume without a mark](unmarked-device-in-overload.md) overtake joiners that all dial at once. The expected failure for that bug therefore spreads its joiners over 7 s.
