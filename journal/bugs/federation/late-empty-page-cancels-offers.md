# A late, empty history page left a returning server without a peer's call events

**Found by** a model developer, under a model tester's random load on real servers, in 1 of 1,764 checks of a room.

**Symptom.** Two servers entered an empty room at the same time, without a fault. 18 s later, one still lacked the other's earlier call events, and their heads differed.

**Cause.** The server had requested those events as a former server, and was served an empty page. The summary that followed its join offered them again, and overtook that page, which has a lane of its own.
A page without progress dropped every offer, and nothing repeats a summary in a room of two servers.

The race was old, but the immediate question after a refusal had probably hidden it in this schedule. A script with 150 such rooms failed in none before [that question was replaced](returning-server-not-told-of-a-ban.md),
in 6 to 13 afterwards, and in none with this fix, in three runs each.

**Fix.** Such a page drops only the offers that preceded its request.

**Cost.** One more request, if a summary arrives during a fetch that brings nothing.

**Test.** `TestLateEmptyHistoryPageCancelsNoLaterOffer` in `internal/core` fails without the fix.
