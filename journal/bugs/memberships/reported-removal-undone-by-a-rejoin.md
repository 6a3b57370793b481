# A lost removal that a device reported was undone by the automatic rejoin

**Found by** a model developer, while reviewing the arguments on [lost leaves](../../decisions/failures/lost-leaves.md).

**How it showed.** An isolated server removed a disconnected device from the call, and lost that with its disk. Another device had seen the removal, and reported it with its proof. The server
ended the membership, and the removed device rejoined by itself and got keys (P6's "not removed by a moderator").

**Cause.** A report named only the membership, so the server ended it as an expired lease.

**Fix.** The proof's low 4 bits are the leave's reason, and its MAC covers them. The server ends the membership with that reason. A moderator's reason also refuses the automatic rejoin, or ends it if it came before
the report. The SDKs return the proof unread, and did not change.

**Cost.** The MAC has 60 bits instead of 64. The ban or kick itself stays lost, so the user can still join by hand.

**Test.** `TestLostRemovalThatADeviceSawPreventsTheRejoin` fails in all six cases without the fix.
