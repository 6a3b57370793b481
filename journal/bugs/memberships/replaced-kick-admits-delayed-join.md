# A delayed join undid a ban that arrived together with its unban

**Found by** a model tester, who banned and unbanned a user while her server was down and her device was joining.

**How it showed.** The join from before the ban was admitted. With the server up, it was refused. A kick and an invite had the same effect.

**Cause.** The home server [dated a removal](delayed-first-join.md) only if it was the current event of its key at the end of the batch.

**Fix.** A member event also counts if the current one was written to replace it, directly or through others. That follows the auth events, so it works in both room versions.

A kick and its invite, or a ban and its unban, can also lose together to a concurrent member event of that user, and are then not in that chain. A model tester suspected that, and a test confirmed it for a kick.
Such a kick or ban counts if its sender may still ban the user, which leaves out one that a demotion has revoked.

**Cost.** One step for each later member event of that user.

**Tests.** `TestDelayedFirstJoinUndoesNoRemovalThatWasReplaced` and `TestDelayedJoinUndoesNoKickThatLostWithItsInvite`.
