# A server that was behind expired the live members of a connected peer early

**Found by** a model acting as tester, with seed 7769 of the simulation's [original slow ranges](../../decisions/checking/slow-machines.md#the-review-of-the-narrowed-ranges). It was not shown on real processes.

**How it showed.** A server that read its links 11 s late applied a restarted peer's refusal, and hid the live members of a third server, whose renewals were in its own queue (P6).

**Cause.** Two rules hide a server's members before their TTL so that the others agree: [a refusal](../memberships/lost-leave-of-a-peer.md), and a checkpoint whose history nobody serves. Both took a server for silent if its last applied renewal was 5 s old.

**Fix.** Both also require that the server is [cut off](../../decisions/failures/addition-age.md), which one whose renewals arrive late is not.

**Cost.** A server that is behind on a dead peer's last messages hides its members only after it has applied those.

**Tests.** `TestRefusalHidesNoMemberOfAServerWhoseRenewalsAreLate` and `TestCheckpointHidesNoMemberOfAServerWhoseRenewalsAreLate`.
