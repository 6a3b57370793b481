# An erasure lifted a guest's ban and a silence

**Found by** a model acting as tester, on real processes.

**How it showed.** The operator of the target's server, who was no moderator, ran `user erase`. The banned guest joined again, and the silenced user was a speaker on every server.

**Cause.** The sweep treated each grant as a stay of its target. A retention period under 12 hours did the same.

**Fix.** A guest's ban is a member event. The sweep skips a silence, its lifting and a stored guest ban until their 12 hours end, or for a silence until the owner ends the call. The erasure is confirmed meanwhile, stores that time, and runs again. See the [design](../../decisions/roster/durable-restrictions.md).

**Cost.** The user's ID stays in those events for up to 12 hours, and in a guest's ban for good. Deleting another server's grant now compacts the mirrored log.

**Tests.** `TestErasureLiftsNoRestriction`, `TestSilenceIsDeletedOnlyAfterItsEnd`, `TestUnbanLiftsAGuestBanOfThePreviousRelease`, `TestLogFilterRemovesAnotherServersGrantThatTheStoreLacks`.
