# Members never returned after their server's disk had hung

**Found by** a model tester, on two real servers. One server's fsyncs hung for 45 s while its links stayed up. The other expired its members, and still omitted them 25 s after the disk had recovered.

**Cause.** With nobody shown, the room counted as idle and was unloaded. Renewals name no room, and only a new link summarises the rooms again, so nothing loaded it.

**Fix.** A room stays loaded while a participant with a link has live entries in it. It costs no memory for a server that is down.

**Test.** `TestMembersReturnWhenRenewalsResumeOnTheSameLink` in `internal/core`.
