# A restore applied an old kick again

**Found by** a model tester, on real servers.

**How it showed.** A user was kicked, and returned. His server then lost its disk, in a room with a long fork. His call ended for good with `REMOVED_FROM_ROOM` (P6).

**Cause.** A replay that exceeds its budget leaves events waiting, and a waiting kick applies at once, whatever follows it. The server made that final with a leave. Its guard
covered only a missing room join.

**Fix.** While a room's history is loaded or replayed, a kick or a ban ends no membership of an earlier run, and answers no resume. The check is repeated when the replay
ends. A removal from the call names its membership, so it still applies at once.

**Cost.** A member that is really banned is hidden at once, but gets its leave and its notice only after the replay.

**Test.** `TestReplayedKickEndsAMembershipOnlyIfItOutlastsTheReplay`.
