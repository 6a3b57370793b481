# A restart during an interrupted fetch made a new invite ineffective

**Found by** a model tester, on real processes. It was a regression of [the shared fetch markers](partial-fetch-admits-a-banned-guest.md).

**How it showed.** Two servers lacked the rest of a dead server's backlog. A moderator of one invited a user of the other, which was restarting. It refused that user's joins from then on.

**Cause.** Only an invite, unban or unlock that arrived as a push counted as new. This one arrived in the answer that follows a start.

**Fix.** A moderator's admission also counts as new if it is in the resolved state, descends from the fetched part of every incomplete stream, and its server has named no event that is missing.

**Cost.** A missing ban may still reverse such an admission, as it may a pushed one. An admission that is concurrent with the fetched part must still be repeated.

**Test.** `TestNewAdmissionInABacklogAdmitsDespiteAnInterruptedFetch` in `internal/core`.
