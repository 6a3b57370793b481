# An erasure kept a knock's decision that a fast clock had dated

**Found by** a model acting as tester, on real processes.

**How it showed.** An account was admitted while the clock was 3 hours ahead. After the correction, its erasure was confirmed, and `user export` still had the admission (E4, P0a).

**Cause.** The erasure's bound was raised above the user's call events, but not above its decisions.

**Fix.** The bound covers the decisions too, so the replay of the erasure also deletes them from a backup.

**Cost.** One more read for each erasure.

**Test.** `TestErasureDeletesADecisionThatAFastClockHasDated`.
