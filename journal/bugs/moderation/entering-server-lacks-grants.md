# A server that entered a room lacked the stage

**Found by** a model acting as tester, on real processes.

**How it showed.** With the chair's server down, an entering server applied old floors and silences for 32 s while it fetched 100,000 events. If its only peer had the floor above a checkpoint, it never got it.

**Cause.** Only the origin sent its current grants. Everyone else served them in stream order, up to the first gap.

**Fix.** All participants exchange their current grants, which apply beyond a gap. A bootstrap waits for them. See the [design](../../decisions/roster/durable-restrictions.md).

**Cost.** One more round trip in a first join, if the source has grants of a third server. 8 bytes for each current grant in a summary that asks or answers.

**Tests.** `TestEnteringServerHasTheStageOfAStoppedServer`, `TestSilenceOvertakesTheFetchOfItsStream`, `internal/core/replication/grants_test.go`.
