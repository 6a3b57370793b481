# A recovered server fetched only 256 streams of a room

**Found by** a model tester, on eight real servers with 62 runs each. After a lost disk one had 529 of 885 events, and its exports omitted the rest without a word.

**Cause.** A server keeps 256 offers of a summary, and relied on the peer's next summary for the others. A quiet room never sends one.

**Fix.** It asks for that summary once the offers are met, and the history counts as incomplete until then. Control streams are taken first.

**Test.** `TestRecoveredServerFetchesMoreStreamsThanOneSummaryOffers` in `internal/core`.
