# Two servers that entered a room together got each other's members after 5.3 s

**Found by** a model acting as tester, with seed 20009 of `TestMultiDiskSchedules`, in 6 of 12 runs and before any fault. It was not shown on real processes.

**How it showed.** Five servers entered a room within 0.2 s. One listed another's first members only after 5.3 s (P1).

**Cause.** A server sends an [introduced](../../decisions/speed/cold-join.md) newcomer a summary that asks for an answer. It overtook the room on its way from the creator's server, so the newcomer dropped it.
A later comparison named the missing entries, but no server fetches what an awaited answer will bring, for 5 s.

**Fix.** The newcomer's first request has the summary repeated, if that is unanswered and entries are missing. The seed then passed 25 of 25 runs.

**Cost.** If both summaries cross, the newcomer may send its entries twice.

**Test.** `TestRequestToAnIntroducedServerIsRepeatedIfItsEntriesAreMissing`.
