# A server that was behind on a peer's events removed all that peer's live members

**Found by** a model acting as tester, on real servers of release 0.4, in five of five runs.

**How it showed.** A server with a tenth of a core got 2,300 updates a second from a peer. Frames between the two failed after 17 s (P5). After 38 s it removed every member of that peer
as `ENTRY_EXPIRED`, also in quiet rooms (P6).

**Cause.** Renewals waited behind an unbounded queue of events, and one that was over 5 s old applied to no room.

**Fix.** The origin [defers the call events](../../decisions/failures/peer-backlog.md) that the receiver cannot apply in a second, and an old renewal extends the shown entries.

**Cost.** The slow server skips some revisions of an entry, and gets them later as history.

**Tests.** `TestServerThatIsSlowerThanAPeersUpdatesKeepsThePromises`, `TestDeferredRoomKeepsItsLiveMembersAndLosesItsLeavers`, `TestLateRenewalsKeepShownMembersAndAddNone` and `TestOnlyAPeerThatIsBehindLimitsTheEventAllowance`.
