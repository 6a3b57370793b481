# Rosters differed for 30 s after a revocation and a restart

**Found by** a model tester, on four real servers. A server that restarted just after a revocation omitted the revoked server's member, whom the others showed for 31 s more.

**Cause.** A revocation only closed the links, so the entries lasted until they expired. A restarted server learns of such entries from forwarded renewals, and trusts none of a revoked server.

**Fix.** Each server hides a revoked server's members as soon as its link is gone. It costs nothing.

**Test.** `TestServersAgreeOnTheMembersOfARevokedServerAfterARestart` in `internal/core`.
