# After a failover, a ban that was already lifted ended a join

**Found by** a model acting as tester, on real servers.

**How it showed.** A server lost its leader. A moderator on another server banned and unbanned one of its users, who joined the call a second later. The join succeeded, and then ended for good as `REMOVED_FROM_ROOM`. A kick in a public room did the same.

**Cause.** A new leader serves at once, with the rosters of its predecessor. It admitted the join before its link had brought the events of the election, so the ban was outside the membership's [baseline](../memberships/rejoin-invariant.md).

**Fix.** A new leader [holds a new join](../moderation/call-end-misses-a-join-of-an-outage.md) until the room's other servers have stated and sent their control events, as the load of an idle room does. Resumes do not wait.

**Cost.** Such a join waits for the setup of the links, or 2 s if one of the room's servers is unreachable. The wait ends 7 s after the previous leader's last write, for P8.
A server that is silent for that long counts as cut off, and its reversed kick can end the join.

**Tests.** `TestBanThatIsLiftedDuringAFailoverEndsNoLaterJoin` and `TestUnreachablePeerDelaysAJoinInAFailoverBriefly`.
