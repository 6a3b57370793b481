# A repeated removal was refused because it had taken effect

**Found by** a model acting as tester, in a random run of a town hall on real processes.

**How it showed.** `RemoveFromCall` of a guest, retried through a failover, failed as `NOT_FOUND` although it had removed that guest. In the simulation, so did an unsaved one after any other hang-up,
and an unsaved withdrawal of an invite after a restart. The moderator could never learn that it was saved.

**Cause.** A request that had to write again checked its target anew, and the first write had ended the admission or the invite.

**Fix.** A removal accepts a target for which the same request was written within the hour. A withdrawal does so while it is unsaved.

**Cost.** One read of a write value. Removing the same guest twice now succeeds, as it does for an account.

**Tests.** `TestRepeatedRemovalOfAGuestSucceeds`, and `TestRepetitionIsNotRefusedForItsOwnEffect` for every kind of restriction.
