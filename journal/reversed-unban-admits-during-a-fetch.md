# A part of a fetched backlog admitted a banned user

**Found by** a model developer, on real processes, while testing [the fix of late replays](late-replay-enforces-superseded-bans.md) from another server.

**How it showed.** A server had missed an unban of its user, 1,500 other events, and a second ban. While it fetched them, after its own restart or their origin's late replay, that user's `JoinRoom` was acknowledged.

**Cause.** A [heal](reversed-lock-ejects-during-heal.md) deferred only refusals.

**Fix.** A join also waits if the heal has brought an unlock, or an invite or unban of its user, and control events are known to be missing or moderation events unattached.

**Cost.** Such a join waits for the end of the heal, for at most 8 s. A longer fetch still admits by its present state, since any peer could otherwise block joins.

**Test.** `TestPartOfAFetchedBacklogAdmitsNobody`.
