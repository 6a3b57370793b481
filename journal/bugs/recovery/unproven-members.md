# After a start, devices gained a leaver or lost a live member that had not resumed

**Found by** the seed campaign and by a test of consecutive restarts.

**How it showed.**

- A server lost a fired lease with its disk. A joiner's first roster then had that member, unless the loss was known and the grace period under 10 s (P3).
- A server restarted during a peer's grace period. Its devices' snapshots omitted the peer's unresumed members, so they removed them, and added them again after the resumes (P6).

**Cause.** A snapshot had one list for the devices that have such a member and for those that lack it. Listing the member was wrong for the latter, and omitting it for the former.

**Fix.** Such a member is *unproven*: it has an origin whose [age](../../decisions/failures/addition-age.md) is always outdated, so a device keeps it and never adds it. That covers each own unresumed member that the API omits,
and for 8 s after a start the absent members of other servers. During a call's hold its members keep their origin, so a new join waits for the end of the hold.

The 8 s first counted from the room's publication. A server that had waited for its mirrors then kept a long silent member beyond its allowance (P2, seed 12 of `TestProviderOutageSchedules`).

**Cost.** After a restart, a new join of a call with an unresumed member that the API omits waits for up to 5 s, in which it could get no local key anyway. An SDK of release 0.4 adds unproven members.

**Tests.** `TestJoinerInALongGracePeriodGetsNoMemberWhoseLeaveIsLost`, `TestRestartJustAfterAPeersRestartDropsNoLiveMember` and `TestAbsentMemberOfAPeerIsNeitherAddedNorKeptAfterARestart`.
