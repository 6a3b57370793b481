Superseded by [the end of support for releases 0.1 and 0.2](../../decisions/roster/room-version-2-migration.md).

# An export omitted the stays that a peer of release 0.2 refused

**Found by** a model developer, as a gap in [an earlier fix](../retention/restore-omits-stays-of-left-rooms.md).

**How it showed.** After a restore, `user export` exited 0 without the stays of a room that the server had left (D3).

**Cause.** Release 0.2 serves a former server no call event, and the comparison with it still counted as finished.

**Fix.** That comparison stays open, and begins again on each new link. Until the peer is upgraded or revoked, `user export`, `rooms` and that room's history fail as `UNAVAILABLE` and name it.

**Cost.** They fail even if the backup had every stay, which the server cannot know.

**Test.** `TestExportFailsUntilAPeerServesTheStaysOfALeftRoom`.
